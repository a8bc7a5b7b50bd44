"""Under `internet_baseline`, a peer on an IPv4 session names no other host as its IPv6 next hop."""

import pytest

from harness.border import announce_via
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

FOREIGN, OWN = "2a00:1::/32", "2a00:2::/32"


@pytest.mark.parametrize("is_listed", [
    True, pytest.param(False, marks=known_bug("bug 583, if next_hops lacks that family"))])
def test_peer_names_a_host_of_the_other_family(network: Network, is_listed: bool) -> None:
    kestrel, peer = Kestrel(network, 100, internet_baseline=True), Speaker(network, 101)
    peer.attach(kestrel, "peer", **({"next_hops": [peer.host.ipv6]} if is_listed else {}))
    start_with(kestrel, peer)
    announce_via(peer, FOREIGN, network.host().ipv6)
    announce_via(peer, OWN, peer.host.ipv6)
    wait_for(lambda: OWN in kestrel.routes(), "the route by its own address")
    routes = set(kestrel.routes())
    with symptom():
        assert routes == {OWN}
