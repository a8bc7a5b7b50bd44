"""Kestrel against Debian's BIRD, FRR, OpenBGPD, GoBGP and ExaBGP."""

import re

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird, ExaBgp, Frr, GoBgp, OpenBgpd, Peer
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

OURS = ["192.0.2.0/24", "192.0.2.128/25", "2001:db8:1::/48", "2001:db8:1:8000::/49"]
THEIRS = ["198.51.100.0/24", "203.0.113.7/32", "2001:db8:2::/48", "2001:db8:3::1/128"]
LARGE_ASN = 4_200_000_001


def connect(kestrel: Kestrel, peer: Peer, relationship: str | None, *speakers: Speaker) -> None:
    kestrel.add_neighbor(peer, relationship)
    start_with(kestrel, *speakers)
    peer.start(kestrel)


@pytest.mark.parametrize("transport", [4, 6], ids=["over-ipv4", "over-ipv6"])
@pytest.mark.parametrize("make", [Bird, Frr, OpenBgpd, GoBgp, ExaBgp])
def test_both_families_are_announced_and_withdrawn_both_ways(
        network: Network, make: type[Peer], transport: int) -> None:
    kestrel = Kestrel(network, 64500, originate=OURS)
    peer = make(network, LARGE_ASN, transport)
    connect(kestrel, peer, "peer")
    for prefix in THEIRS:
        peer.announce(prefix)
    wait_equal(peer.routes, dict.fromkeys(OURS, (64500,)))
    wait_equal(kestrel.routes, dict.fromkeys(OURS, ()) | dict.fromkeys(THEIRS, (LARGE_ASN,)))

    kestrel.settings["originate"] = OURS[::2]
    kestrel.reload()
    for prefix in THEIRS[1::2]:
        peer.withdraw(prefix)
    wait_equal(peer.routes, dict.fromkeys(OURS[::2], (64500,)))
    wait_equal(kestrel.routes,
               dict.fromkeys(OURS[::2], ()) | dict.fromkeys(THEIRS[::2], (LARGE_ASN,)))
    kestrel.assert_never_reset(peer)


@pytest.mark.parametrize("make", [Bird, Frr, OpenBgpd, GoBgp])
def test_ibgp_with_another_make_shares_routes(network: Network, make: type[Peer]) -> None:
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64510).attach(kestrel, "provider")
    internal = make(network, 64500)
    connect(kestrel, internal, None, provider)
    for prefix in OURS[::2]:
        internal.announce(prefix)
    for prefix in THEIRS[::2]:
        provider.announce(prefix)

    wait_equal(internal.routes, dict.fromkeys(THEIRS[::2], (64510,)))
    wait_equal(kestrel.routes,
               dict.fromkeys(OURS[::2], ()) | dict.fromkeys(THEIRS[::2], (64510,)))
    kestrel.wait_settled()
    assert kestrel.neighbor(provider)["advertised"] == 0  # they lack the tag


def test_large_as_numbers_cross_a_two_byte_speaker_both_ways(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    modern = Speaker(network, LARGE_ASN).attach(kestrel, "customer")
    old = Bird(network, 64501, options="enable as4 off;")
    connect(kestrel, old, "customer", modern)

    modern.announce(OURS[0], path=[LARGE_ASN, 7, 70_000])
    old.announce(THEIRS[0], "bgp_path.prepend(80000); bgp_path.prepend(8);")

    wait_equal(old.routes, {OURS[0]: (64500, LARGE_ASN, 7, 70_000)})
    wait_equal(modern.routes, {THEIRS[0]: (64500, 64501, 8, 80_000)})
    assert re.search(r"Session: +external\n", old.command("show protocols all session"))  # no AS4


def test_extended_messages_carry_a_route_too_large_for_4096_bytes(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    speaker = Speaker(network, 64502, extended_messages=True).attach(kestrel, "customer")
    bird = Bird(network, 64501, options="enable extended messages on;")
    connect(kestrel, bird, "customer", speaker)
    communities = wire.u32(*(value for index in range(500) for value in (64501, 9, index)))

    bird.announce(THEIRS[0], "".join(f"bgp_large_community.add((64501, 9, {index}));"
                                     for index in range(500)))
    speaker.announce(OURS[0], more={wire.LARGE_COMMUNITIES: communities})

    assert speaker.wait_route(THEIRS[0]).value(wire.LARGE_COMMUNITIES) == communities
    wait_equal(bird.routes, {OURS[0]: (64500, 64502)})
    assert "1 of" in bird.command("show route count protocol session where "
                                  "bgp_large_community.len = 500")


@pytest.mark.parametrize("relationship, otc", [
    ("customer", "64500"), ("peer", "64500"), ("provider", None)])
def test_bird_requiring_roles_accepts_ours(network: Network, relationship: str,
                                           otc: str | None) -> None:
    kestrel = Kestrel(network, 64500, originate=OURS[:1])
    bird = Bird(network, 64501, options=f"local role {relationship}; require roles on;")
    connect(kestrel, bird, relationship)
    bird.announce(THEIRS[0])

    wait_equal(kestrel.routes, {OURS[0]: (), THEIRS[0]: (64501,)})
    wait_equal(bird.routes, {OURS[0]: (64500,)})
    assert bird.attributes()[OURS[0]].get("otc") == otc


def test_frr_in_strict_role_mode_accepts_ours(network: Network) -> None:
    kestrel = Kestrel(network, 64500, originate=OURS[:1])
    frr = Frr(network, 64501, options="local-role customer strict-mode")
    connect(kestrel, frr, "customer")

    wait_equal(frr.routes, {OURS[0]: (64500,)})
    assert frr.query(f"show bgp ipv4 unicast {OURS[0]}")["paths"][0]["otc"] == 64500


def test_a_disagreement_about_roles_keeps_the_session_down(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    bird = Bird(network, 64501, options="local role provider;")
    connect(kestrel, bird, "customer")

    wait_for(lambda: "role" in str(kestrel.neighbor(bird)["last_error"]).lower(), "the reason")
    assert kestrel.neighbor(bird)["established_count"] == 0
