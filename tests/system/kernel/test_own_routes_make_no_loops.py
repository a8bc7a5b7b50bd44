"""Packets for an own prefix go to another of our routers only if it cannot send them back."""

from harness import wire
from harness.border import end_table, via
from harness.kernel import gateway_to, gateways_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

BLOCK, PART, IN_PART, BESIDE_PART = "45.10.0.0/22", "45.10.3.0/24", "45.10.3.9", "45.10.0.0/24"
DEFAULT, OUTSIDE = "0.0.0.0/0", "9.9.9.9"
FAR, MIDDLE = "172.16.0.1", "10.0.0.99"
FROM_A_CUSTOMER = {wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)}


def start_router(network: Network, own: str, relationship: str | None,
                 count: int = 1) -> tuple[Kestrel, list[Speaker]]:
    kestrel = Kestrel(network, originate=[own])
    kestrel.more_config = "[fib]\nmultipath = 2\n"
    others = [Speaker(network, 64510 if relationship else kestrel.asn).attach(kestrel, relationship)
              for _ in range(count)]
    for other in others:
        other.capabilities += wire.capability(240, b"KRFL\0")  # only a Kestrel's tags count
    start_with(kestrel, *others)
    for other in others:
        end_table(other)
    return kestrel, others


def wait_gateway(kestrel: Kestrel, address: str, gateway: str | None) -> None:
    wait_equal(lambda: gateway_to(kestrel.host, address), gateway)
    kestrel.wait_settled()
    assert gateway_to(kestrel.host, address) == gateway


def test_a_sibling_gets_a_part_only_while_it_originates_it(network: Network) -> None:
    kestrel, (sibling,) = start_router(network, PART, "sibling")
    sibling.announce(BLOCK, path=[sibling.asn, 64502])
    wait_gateway(kestrel, "45.10.0.9", sibling.address)
    wait_gateway(kestrel, IN_PART, None)
    sibling.announce(PART)
    wait_gateway(kestrel, IN_PART, sibling.address)
    sibling.announce(PART, path=[sibling.asn, 64503])
    wait_gateway(kestrel, IN_PART, None)


def test_a_part_goes_through_no_router_on_the_way(network: Network) -> None:
    kestrel, (colleague,) = start_router(network, PART, None)
    kestrel.host.ip(f"route add {FAR} dev eth0")
    colleague.announce(BLOCK, path=[64502], more=FROM_A_CUSTOMER | via(FAR))
    colleague.announce(PART, more=via(FAR))
    wait_gateway(kestrel, IN_PART, FAR)
    kestrel.host.ip(f"route replace {FAR} via {MIDDLE}")
    wait_gateway(kestrel, "45.10.0.9", MIDDLE)
    wait_gateway(kestrel, IN_PART, None)
    kestrel.host.ip(f"route replace {FAR} dev eth0")
    wait_gateway(kestrel, IN_PART, FAR)


def test_every_sharer_must_originate_the_part(network: Network) -> None:
    kestrel, (first, second) = start_router(network, PART, None, 2)
    first.announce(BLOCK, path=[64502], more=FROM_A_CUSTOMER)
    first.announce(PART)
    wait_gateway(kestrel, IN_PART, first.address)
    both = {first.address, second.address}
    second.announce(BLOCK, path=[64502], more=FROM_A_CUSTOMER)
    wait_equal(lambda: set(gateways_to(kestrel.host, BESIDE_PART)), both)
    wait_equal(lambda: gateways_to(kestrel.host, PART), [])
    second.announce(PART)
    wait_equal(lambda: set(gateways_to(kestrel.host, PART)), both)


def test_a_siblings_own_default_is_not_followed(network: Network) -> None:
    kestrel, (sibling,) = start_router(network, DEFAULT, "sibling")
    sibling.announce(DEFAULT, path=[sibling.asn, 64501])
    wait_gateway(kestrel, OUTSIDE, sibling.address)
    sibling.announce(DEFAULT, path=[sibling.asn, sibling.asn])
    wait_gateway(kestrel, OUTSIDE, None)
