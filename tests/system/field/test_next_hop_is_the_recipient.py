"""No rule gives a neighbor its own address as a next hop (RFC 4271, 5.1.3)."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

PREFIX = "192.0.2.0/24"


@pytest.mark.parametrize("order", [1, -1])
def test_of_two_neighbors_with_one_rule_only_the_other_gets_the_route(network: Network,
                                                                      order: int) -> None:
    kestrel = Kestrel(network, originate=[PREFIX])
    peers = [Speaker(network, asn).attach(kestrel, "peer", export="via") for asn in (64501, 64502)]
    named, other = peers[::order]
    rule = "[[policy.via]]\nset_next_hop = '{}'\n"
    kestrel.more_config = rule.format(named.address)
    start_with(kestrel, *peers)
    assert other.wait_route(PREFIX).next_hop == named.address
    kestrel.wait_established(named)
    kestrel.wait_settled()
    assert kestrel.neighbor(named)["advertised"] == 0
    assert "this neighbor's own address" in kestrel.ctl("explain", PREFIX)

    kestrel.more_config = rule.format(other.address)
    kestrel.reload()
    assert named.wait_route(PREFIX).next_hop == other.address
    other.wait_withdrawn(PREFIX)
