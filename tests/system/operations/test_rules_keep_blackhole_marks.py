"""Rules on an internal session cannot undo what says how far a blackhole may go."""

import struct

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

HOST, MARKER = "11.0.0.7/32", "12.0.0.0/24"
BLACKHOLE, NO_EXPORT, SUBCONFED = (wire.u16(65535, low) for low in (666, 65281, 65283))
TAGS = struct.pack("!6I", 64500, 1, 1, 64500, 1, 666)


def is_passed_to_provider(network: Network, removed: str, communities: bytes) -> bool:
    kestrel = Kestrel(network)
    kestrel.more_config = f'[[policy.scrub]]\nremove_communities = "{removed}"\n'
    inside = Speaker(network, 64500).attach(kestrel, None, **{"import": "scrub"})
    inside.capabilities += wire.capability(240, b"KRFL\0")  # as a Kestrel
    provider = Speaker(network, 64501).attach(kestrel, "provider", blackhole=True)
    start_with(kestrel, inside, provider)
    inside.announce(HOST, path=[64502],
                    more={wire.COMMUNITIES: communities, wire.LARGE_COMMUNITIES: TAGS})
    inside.announce(MARKER, path=[64502], more={wire.LARGE_COMMUNITIES: TAGS[:12]})
    provider.wait_route(MARKER)
    kestrel.ctl("wait", "settled")
    assert HOST in kestrel.routes()
    return HOST in kestrel.paths("advertised", provider.address)


@pytest.mark.parametrize("removed", ["64500:*:*", "7:7"])
def test_a_request_reaches_the_provider(network: Network, removed: str) -> None:
    assert is_passed_to_provider(network, removed, BLACKHOLE + NO_EXPORT)


@pytest.mark.parametrize("removed", ["no-export-subconfed", "*:*", "7:7"])
def test_a_request_for_our_routers_alone_stays_inside(network: Network, removed: str) -> None:
    assert not is_passed_to_provider(network, removed, BLACKHOLE + NO_EXPORT + SUBCONFED)


@pytest.mark.parametrize("relationship, direction",
                         [("customer", "export"), (None, "export"), (None, "import")])
@pytest.mark.parametrize("removed", ["no-export", "7:7"])
def test_a_blackhole_that_we_do_not_honor_has_no_export_inside(
        network: Network, relationship: str | None, direction: str, removed: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = f'[[policy.scrub]]\nremove_communities = "{removed}"\n'
    source = Speaker(network, 64501 if relationship else 64500).attach(kestrel, relationship)
    inside = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    kestrel.neighbors[direction == "export"][direction] = "scrub"
    start_with(kestrel, source, inside)
    source.announce(HOST, path=[64501],
                    more={wire.COMMUNITIES: BLACKHOLE + (b"" if relationship else NO_EXPORT)})
    assert inside.wait_route(HOST).value(wire.COMMUNITIES) == BLACKHOLE + NO_EXPORT
