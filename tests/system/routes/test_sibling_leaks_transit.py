"""A transit route from a border without RFC 9234 must not reach a sibling's provider (bug 418)."""

import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIX = "11.0.0.0/24"


def reaches_the_siblings_provider(network: Network, border_marks_it: bool) -> bool:
    ours, sibling = Kestrel(network, 64500), Kestrel(network, 64510)
    ours.add_neighbor(sibling, "sibling")
    sibling.add_neighbor(ours, "sibling")
    border = Speaker(network, 64500).attach(ours, None)
    own_provider = Speaker(network, 64502).attach(ours, "provider")
    far_provider = Speaker(network, 64520).attach(sibling, "provider")
    start_with(ours, border, own_provider)
    start_with(sibling, far_provider)
    border.announce(PREFIX, path=[64501, 7],
                    more={wire.OTC: wire.u32(64501)} if border_marks_it else {})
    wait_for(lambda: PREFIX in sibling.routes(), "the sibling to have the route")
    sibling.wait_settled()
    time.sleep(1)
    assert PREFIX not in own_provider.routes()
    return PREFIX in far_provider.routes()


def test_sibling_leaks_transit(network: Network) -> None:
    assert not reaches_the_siblings_provider(network, border_marks_it=False)


def test_sibling_leaks_transit_control(network: Network) -> None:
    assert not reaches_the_siblings_provider(network, border_marks_it=True)


def test_the_mark_follows_the_tag(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    border = Speaker(network, 64500).attach(kestrel, None, **{"ours.community": "64500:1:1"})
    sibling = Speaker(network, 64510).attach(kestrel, "sibling")
    start_with(kestrel, border, sibling)
    for is_tagged in (True, False, True):
        border.announce(PREFIX, path=[64501],
                        more={wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)} if is_tagged else {})
        wait_for(lambda: (wire.OTC in sibling.wait_route(PREFIX).attributes) != is_tagged,
                 "only the untagged route to be marked")
