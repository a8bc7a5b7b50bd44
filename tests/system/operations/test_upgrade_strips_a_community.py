"""The community that a drain uses must not be one that an operator has for a neighbor."""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


@pytest.mark.parametrize("peer_as", [8326, pytest.param(8327, id="control")])
def test_action_community(network: Network, peer_as: int) -> None:
    """OUR_ASN:1:PEER means "not to that peer" here, in the style of RFC 8195."""
    router = Kestrel(network, 100)
    customer = Speaker(network, 201).attach(router, "customer")
    peer = Speaker(network, peer_as).attach(router, "peer", export="out")
    router.more_config = f'[[policy.out]]\nif.community = "100:1:{peer_as}"\nthen = "reject"\n'
    start_with(router, customer, peer)
    customer.announce("20.0.0.0/24", more={wire.LARGE_COMMUNITIES: wire.u32(100, 1, peer_as)})
    customer.announce("21.0.0.0/24")
    peer.wait_route("21.0.0.0/24")
    time.sleep(1)
    assert list(peer.routes()) == ["21.0.0.0/24"]
