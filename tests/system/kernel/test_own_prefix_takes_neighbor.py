"""A multihop neighbor that the default route reaches, and whose address is in a prefix of ours."""

import pytest

from harness.border import Border
from harness.kernel import gateway_to
from harness.network import Network

NEIGHBOR, SPACE, GATEWAY = "203.0.113.9", "203.0.113.0/24", "10.0.0.99"


def way_after(border: Border, gateway: str, words: list[str], **neighbor: object) -> str | None:
    border.host.ip(f"route add default via {gateway}")
    border.kestrel.neighbors.append({"address": NEIGHBOR, "passive": True, **neighbor})
    border.start()
    border.kestrel.ctl("announce", *words)
    border.kestrel.wait_settled()
    return gateway_to(border.host, NEIGHBOR)


@pytest.mark.parametrize("words", [[SPACE], [f"{NEIGHBOR}/32", "blackhole"]])
def test_own_prefix_takes_neighbor(network: Network, words: list[str]) -> None:
    assert way_after(Border(network), GATEWAY, words, asn=64510, relationship="customer") == GATEWAY


def test_a_default_to_a_provider_is_no_way_into_our_own_prefix(network: Network) -> None:
    border = Border(network)
    assert not way_after(border, border.first.address, [SPACE], asn=64510, relationship="customer")


def test_an_internal_neighbor_without_its_route_opens_no_aggregate(network: Network) -> None:
    assert not way_after(Border(network), GATEWAY, [SPACE], asn=64500)
