"""A new session with a next hop's very address makes it usable again."""

import time

import pytest

from harness.add_path import PathSpeaker
from harness.border import end_table, via
from harness.graceful import RESTARTED, Restart
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal

PREFIX, EXIT = "20.0.0.0/24", "172.16.0.9"


@pytest.mark.parametrize("is_graceful", [
    pytest.param(True, id="trigger", marks=known_bug("bug 750")),
    pytest.param(False, id="control")])
def test_a_new_session_revives_its_address(network: Network, is_graceful: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    border = PathSpeaker(network, kestrel.asn, kestrel, None, graceful_restart=True)
    border.keys["address"] = EXIT
    border.restart = Restart() if is_graceful else None
    border.host.ip(f"address add {EXIT}/32 dev lo",
                   f"route add {kestrel.address} dev eth0 src {EXIT}")
    kestrel.host.ip(f"route add default via {border.host.ipv4}",
                    f"route add {EXIT} via {border.host.ipv4}")
    start_with(kestrel)
    border.connect(kestrel)
    border.announce(PREFIX, path=(64510,), more=via(EXIT))
    end_table(border)
    wait_equal(kestrel.routes, {PREFIX: (64510,)})
    kestrel.host.ip(f"route del {EXIT}")
    wait_equal(kestrel.routes, {})

    border.disconnect()
    time.sleep(1)
    border.restart = RESTARTED if is_graceful else None
    border.connect(kestrel)
    border.announce(PREFIX, path=(64510,), more=via(EXIT))
    end_table(border)

    deadline = time.monotonic() + 62
    while not kestrel.routes() and time.monotonic() < deadline:
        time.sleep(0.5)
    assert kestrel.summary()["established"] == 1
    with symptom():
        assert kestrel.routes() == {PREFIX: (64510,)}
