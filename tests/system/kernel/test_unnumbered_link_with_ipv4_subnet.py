"""An unnumbered link must carry IPv4, also if just one end has some IPv4 subnet on it."""

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.traffic import doors_taken, make_router
from harness.waiting import wait_equal

PREFIX = "198.51.100.0/24"


def play(network: Network, stray: str | None) -> None:
    near, far = Kestrel(network, 64500, originate=[PREFIX]), Kestrel(network, 64501)
    cable = Cable(1, near.host, far.host)
    for router, end, other, relationship in ((near, cable.near, far, "provider"),
                                             (far, cable.far, near, "customer")):
        router.host.ip(f"address del {end.ipv4}/24 dev cable1",
                       f"address del {end.ipv6}/64 dev cable1")
        router.neighbors.append(
            {"interface": "cable1", "asn": other.asn, "relationship": relationship})
        router.more_config = "[fib]\n"
    make_router(near.host, PREFIX)
    far.host.ip("route add default via 10.0.0.99")  # management
    near.start()
    far.start()
    doors = {"cable": (near.host, "cable1")}
    wait_equal(lambda: doors_taken(far.host, PREFIX, doors), ({"cable"}, 0), 15)
    if stray:
        near.host.ip(f"address add {stray} dev cable1")
    near.wait_settled()
    far.wait_settled()
    print(far.ctl("show", "route", PREFIX), far.host.run("ip", "route"))
    wait_equal(lambda: doors_taken(far.host, PREFIX, doors), ({"cable"}, 0), 10)


@pytest.mark.parametrize("stray", ["169.254.7.7/16", "172.16.9.1/24"])
def test_unnumbered_link_with_ipv4_subnet(network: Network, stray: str) -> None:
    """What dhcpcd or avahi-autoipd adds when no DHCP answers; a port's subnet for PXE."""
    play(network, stray)


@pytest.mark.parametrize("stray", [None, "172.16.9.1/32", "fd99::1/64"])
def test_unnumbered_link_with_ipv4_subnet_control(network: Network, stray: str | None) -> None:
    play(network, stray)
