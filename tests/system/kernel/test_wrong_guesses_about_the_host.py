"""No guess about the host's routes or addresses loses packets."""

import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.traffic import doors_taken, make_router
from harness.waiting import wait_equal

OWN, INSIDE = "2001:db8:100::/48", "2001:db8:100::80"
PREFIX = "198.51.100.0/24"


@pytest.mark.parametrize("peer, relationship", [
    pytest.param("2001:db8:ff::2", "peer", id="inside"),
    pytest.param("2001:db8:ff::2", "provider", id="provider", marks=known_bug("bug 331")),
    pytest.param("2001:db9:ff::2", "peer", id="control")])
def test_a_start_without_a_peers_link_closes_an_own_prefix(network: Network, peer: str,
                                                           relationship: str) -> None:
    """Our block is routed to a firewall, and the peer's link is numbered from that block."""
    ours, firewall = Kestrel(network, originate=[OWN]), network.host()
    ours.host.ip(f"route add 2001:db8::/32 via {firewall.ipv6}")
    ours.neighbors.append({"address": peer, "asn": 64501, "relationship": relationship})
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    time.sleep(2)
    with symptom():
        assert gateway_to(ours.host, INSIDE) == firewall.ipv6


@pytest.mark.parametrize("by_reload, relationship", [
    pytest.param(True, "provider", id="reload"),
    pytest.param(True, "peer", id="peer", marks=known_bug("bug 234")),
    pytest.param(False, "provider", id="control")])
def test_unused_space_goes_to_a_provider_that_a_reload_added(network: Network, by_reload: bool,
                                                             relationship: str) -> None:
    """The file ends up the same in both cases."""
    ours, gateway = Kestrel(network, originate=[OWN]), network.host()
    ours.host.ip(f"route add 2001:db8::/32 via {gateway.ipv6}")
    ours.neighbors.append({"address": "2001:db9:ff::2", "asn": 64502, "relationship": "provider"})
    ours.more_config = "[fib]\n"
    if by_reload:
        ours.start()
        ours.wait_settled()
    ours.neighbors.append({"address": "2001:db8:ff::2", "asn": 64501, "relationship": relationship})
    if by_reload:
        ours.reload()
    else:
        ours.start()
    ours.wait_settled()
    time.sleep(2)
    with symptom():
        assert gateway_to(ours.host, INSIDE) is None


@pytest.mark.parametrize("stray, far_asn", [
    pytest.param("172.16.9.1/24", 64501, id="subnet"),
    pytest.param("172.16.9.1/24", 64500, id="ibgp"),
    pytest.param("172.16.9.1/32", 64501, id="control")])
def test_an_ipv4_subnet_at_one_end_loses_all_ipv4(network: Network, stray: str,
                                                  far_asn: int) -> None:
    """The session runs between global IPv6 addresses."""
    near, far = Kestrel(network, 64500, originate=[PREFIX]), Kestrel(network, far_asn)
    cable = Cable(1, near.host, far.host)
    for router, end, other, other_end, relationship in (
            (near, cable.near, far, cable.far, "provider"),
            (far, cable.far, near, cable.near, "customer")):
        router.host.ip(f"address del {end.ipv4}/24 dev cable1")
        router.neighbors.append({"address": other_end.ipv6, "asn": other.asn})
        if far.asn != near.asn:
            router.neighbors[0]["relationship"] = relationship
        router.more_config = "[fib]\n"
    make_router(near.host, PREFIX)
    far.host.ip("route add default via 10.0.0.99")  # management
    near.start()
    far.start()
    doors = {"cable": (near.host, "cable1")}
    wait_equal(lambda: doors_taken(far.host, PREFIX, doors), ({"cable"}, 0))
    near.host.ip(f"address add {stray} dev cable1")
    time.sleep(3)
    assert doors_taken(far.host, PREFIX, doors) == ({"cable"}, 0)
