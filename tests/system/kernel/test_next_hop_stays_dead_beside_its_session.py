"""A session that comes up by the default route revives its address as a next hop."""

import time

import pytest

from harness.border import via
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, EXIT = "20.0.0.0/24", "172.16.0.9"


def check(network: Network, steps: list[str]) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    reflector = Speaker(network, kestrel.asn).attach(kestrel, None)
    border = Speaker(network, kestrel.asn).attach(kestrel, None, address=EXIT)
    border.host.ip(f"address add {EXIT}/32 dev lo",
                   f"route add {kestrel.address} dev eth0 src {EXIT}")
    kestrel.host.ip(f"route add default via {border.host.ipv4}",
                    f"route add {EXIT} via {border.host.ipv4}")
    start_with(kestrel, reflector)
    reflector.announce(PREFIX, path=(64510,), more=via(EXIT))
    wait_equal(kestrel.routes, {PREFIX: (64510,)})
    kestrel.host.ip(f"route del {EXIT}")
    wait_equal(kestrel.routes, {})

    for step in steps:
        if step == "reflector leaves":
            reflector.disconnect()
        elif step == "exit connects":
            border.connect(kestrel)
        else:
            reflector.connect(kestrel)
            reflector.announce(PREFIX, path=(64510,), more=via(EXIT))
        time.sleep(1)
    deadline = time.monotonic() + 65
    while not kestrel.routes() and time.monotonic() < deadline:
        time.sleep(0.5)
    assert kestrel.summary()["established"] == 2
    assert kestrel.routes() == {PREFIX: (64510,)}


@pytest.mark.parametrize("steps", [
    pytest.param(["reflector leaves", "reflector returns", "exit connects"], id="later"),
    pytest.param(["exit connects", "reflector leaves", "reflector returns"], id="earlier")])
def test_next_hop_stays_dead_beside_its_session(network: Network, steps: list[str]) -> None:
    check(network, steps)


def test_next_hop_stays_dead_beside_its_session_control(network: Network) -> None:
    check(network, ["reflector leaves", "exit connects", "reflector returns"])
