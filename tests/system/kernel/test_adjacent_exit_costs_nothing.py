"""Over unnumbered links and tunnels, the route to an adjacent router's loopback has that loopback
as its gateway, or none. Its metric must still be the cost."""

import pytest

from harness.border import INSIDE, PREFIX, announce_via
from harness.cable import Cable
from harness.kernel import interface_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


def check(network: Network, way: str) -> None:
    kestrel = Kestrel(network, 64500)
    kestrel.more_config = "[fib]\n"
    dear, cheap = (Speaker(network, 64500).attach(kestrel, None) for _ in range(2))
    Cable(1, kestrel.host, dear.host)
    kestrel.host.ip(f"route add 172.16.0.1 {way} metric 1000",
                    f"route add 172.16.0.2 via {cheap.address} metric 20")
    start_with(kestrel, dear, cheap)
    announce_via(dear, PREFIX, "172.16.0.1")
    wait_equal(lambda: interface_to(kestrel.host, INSIDE), "cable1")
    announce_via(cheap, PREFIX, "172.16.0.2")
    wait_equal(lambda: interface_to(kestrel.host, INSIDE), "eth0")


@pytest.mark.parametrize("way", ["via 172.16.0.1 dev cable1 onlink", "dev cable1"])
def test_adjacent_exit_costs_nothing(network: Network, way: str) -> None:
    check(network, way)


def test_adjacent_exit_costs_nothing_control(network: Network) -> None:
    check(network, "via 192.168.1.2")
