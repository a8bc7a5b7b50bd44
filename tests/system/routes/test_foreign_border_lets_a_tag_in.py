"""With default settings, a tag that another make has let in makes no customer's route (bug 424)."""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird, Frr
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OWN, OUTSIDERS, VICTIM = "1.0.1.0/24", "9.9.9.0/24", "9.9.8.8/32"
TAGGED = {wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)}
REQUEST = {wire.COMMUNITIES: wire.u16(65535, 666),
           wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1, 64500, 1, 666)}


@pytest.mark.parametrize("capability, keys, is_believed", [
    (b"", {}, False),
    (b"", {"import": "mark"}, False),
    (wire.capability(wire.EXTENDED_MESSAGE) + wire.capability(70), {}, False),
    (b"", {"ours.community": "64500:1:1"}, True),
    (wire.capability(240, b"KRFL\0"), {}, True)],
    ids=["default", "rule", "unknown_capability", "ours", "kestrel"])
def test_whose_tags_are_believed(network: Network, capability: bytes, keys: dict[str, str],
                                 is_believed: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = '[[policy.mark]]\nadd_communities = "7:7"\n'
    border = Speaker(network, 64500).attach(kestrel, None, **keys)
    border.capabilities += capability
    provider = Speaker(network, 702).attach(kestrel, "provider", blackhole=True)
    start_with(kestrel, border, provider)
    border.announce(OUTSIDERS, path=[704], more=TAGGED)
    border.announce(VICTIM, path=[704], more=REQUEST)
    border.announce(OWN, more=TAGGED)
    wait_equal(lambda: len(kestrel.routes()), 3)
    kestrel.wait_settled()

    assert set(kestrel.paths("advertised", provider.address)) == (
        {OWN, OUTSIDERS, VICTIM} if is_believed else {OWN})
    assert ("which discards" in kestrel.ctl("explain", VICTIM)) == is_believed


def test_a_kestrel_that_has_conceded_all_is_believed(network: Network) -> None:
    """After refusals, its OPEN is as plain as this one, if ours offers no catalogs."""
    kestrel = Kestrel(network, route_groups=False)
    border = Speaker(network, 64500).attach(kestrel, None)
    provider = Speaker(network, 702).attach(kestrel, "provider")
    start_with(kestrel, border, provider)
    border.announce(OUTSIDERS, path=[704], more=TAGGED)
    wait_equal(provider.routes, {OUTSIDERS: (64500, 704)})


@pytest.mark.parametrize("make", ["bird", "frr", "kestrel"])
def test_a_real_border(network: Network, make: str) -> None:
    """All offer extended messages, and the Kestrel offers neither of its own capabilities."""
    kestrel = Kestrel(network)
    provider = Speaker(network, 702).attach(kestrel, "provider")
    bird, frr = Bird(network, 64500, options="enable extended messages on;"), Frr(network, 64500)
    plain = Kestrel(network, med="standard", route_groups=False)
    kestrel.add_neighbor({"bird": bird, "frr": frr, "kestrel": plain}[make], None)
    start_with(kestrel, provider)
    if make == "bird":
        bird.start(kestrel)
        bird.announce(OUTSIDERS, "bgp_path.prepend(704); bgp_large_community.add((64500, 1, 1));")
    elif make == "frr":
        frr.start(kestrel)
        frr.command("configure", "route-map outsider permit 1", "set as-path prepend 704",
                    "set large-community 64500:1:1", "router bgp 64500",
                    "address-family ipv4 unicast", f"network {OUTSIDERS} route-map outsider")
    else:
        plain.add_neighbor(kestrel, None)
        customer = Speaker(network, 704).attach(plain, "customer")
        start_with(plain, customer)
        customer.announce(OUTSIDERS)
    wait_equal(kestrel.routes, {OUTSIDERS: (704,)})
    kestrel.wait_settled()
    assert bool(kestrel.paths("advertised", provider.address)) == (make == "kestrel")
