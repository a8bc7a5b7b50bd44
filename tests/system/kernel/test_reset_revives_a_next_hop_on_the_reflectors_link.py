"""A reset revives no next hop whose lost route led straight onto the reflector's link."""

import time

import pytest

from harness.border import via
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, ADDRESS, EXIT = "20.0.0.0/24", "20.0.0.1", "172.16.0.9"


def check(network: Network, way: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip("route add default via 10.0.0.254", f"route add {EXIT} {way}")
    reflector = Speaker(network, kestrel.asn).attach(kestrel, None)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, reflector, provider)
    reflector.announce(PREFIX, path=(64510,), more=via(EXIT))
    provider.announce(PREFIX, path=(64501, 64510))
    wait_equal(kestrel.routes, {PREFIX: (64510,)})
    kestrel.host.ip(f"route del {EXIT}")
    wait_equal(lambda: gateway_to(kestrel.host, ADDRESS), provider.address)

    reflector.disconnect()
    wait_equal(lambda: kestrel.summary()["established"], 1)
    reflector.connect(kestrel)
    reflector.announce(PREFIX, path=(64510,), more=via(EXIT))
    time.sleep(5)
    assert gateway_to(kestrel.host, ADDRESS) == provider.address


@pytest.mark.parametrize("way", ["dev eth0", f"via {EXIT} dev eth0 onlink"])
def test_reset_revives_a_next_hop_on_the_reflectors_link(network: Network, way: str) -> None:
    check(network, way)


def test_reset_revives_a_next_hop_on_the_reflectors_link_control(network: Network) -> None:
    check(network, "via 10.0.0.9")
