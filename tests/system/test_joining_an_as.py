"""The first Kestrel in an AS whose other routers are unchanged, and so tag nothing."""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.peers import Bird, Frr, Peer
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

OWN, CUSTOMERS, TRANSIT, DEFAULT = "1.0.1.0/24", "1.0.2.0/24", "9.9.9.0/24", "0.0.0.0/0"
MARKED = {wire.COMMUNITIES: wire.u16(64500, 100)}
TAGGED = {wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)}
BY_COMMUNITY = {"ours.community": "64500:100"}
LOG_LINE = "go to no provider or peer"


class Border:
    def __init__(self, network: Network, **keys: object) -> None:
        self.kestrel = Kestrel(network)
        self.old = Speaker(network, 64500).attach(self.kestrel, None, **keys)
        self.customer = Speaker(network, 701).attach(self.kestrel, "customer")
        self.provider = Speaker(network, 702).attach(self.kestrel, "provider")
        self.client = Speaker(network, 64500).attach(self.kestrel, None, reflector_client=True)
        self.kestrel.more_config = '[[policy.scrub]]\nremove_communities = ["64500:*", "64500:*:*"]'
        start_with(self.kestrel, self.old, self.customer, self.provider, self.client)

    def winner_of_two(self, prefix: str) -> str:
        wait_equal(lambda: len(self.kestrel.query("show", "route", prefix)), 2)
        self.kestrel.wait_settled()
        return str(self.kestrel.query("show", "route", prefix)[0]["neighbor"])

    def sent_up(self) -> set[str]:
        self.kestrel.wait_settled()
        return set(self.kestrel.paths("advertised", self.provider.address))


def test_a_backup_static_route_leaves_the_customer_announced(network: Network) -> None:
    border = Border(network)
    border.customer.announce(CUSTOMERS)
    border.old.announce(CUSTOMERS, more={wire.LOCAL_PREF: wire.u32(50)})
    assert border.winner_of_two(CUSTOMERS) == border.customer.address
    assert border.sent_up() == {CUSTOMERS}

    border.customer.withdraw(CUSTOMERS)
    wait_equal(lambda: border.client.wait_route(CUSTOMERS).value(wire.LOCAL_PREF), wire.u32(50))


def test_a_last_resort_default_route_loses_to_the_providers(network: Network) -> None:
    border = Border(network)
    border.provider.announce(DEFAULT)
    border.old.announce(DEFAULT, more={wire.LOCAL_PREF: wire.u32(10)})
    assert border.winner_of_two(DEFAULT) == border.provider.address


@pytest.mark.parametrize("rules", [[], ["scrub"]])
@pytest.mark.parametrize("mark", [MARKED, TAGGED])
def test_our_own_prefix_is_ranked_and_reflected_at_its_local_pref(
        network: Network, mark: dict[int, bytes], rules: list[str]) -> None:
    border = Border(network, **BY_COMMUNITY, **{"import": rules})
    border.customer.announce(OWN)
    border.old.announce(OWN, more={**mark, wire.LOCAL_PREF: wire.u32(299)})
    assert border.winner_of_two(OWN) == border.customer.address
    border.old.announce(OWN, more={**mark, wire.LOCAL_PREF: wire.u32(301)})
    wait_equal(border.provider.routes, {OWN: (64500,)})
    assert border.winner_of_two(OWN) == border.old.address
    wait_equal(border.client.routes, {OWN: ()})
    reflected = border.client.wait_route(OWN)
    assert reflected.value(wire.LOCAL_PREF) == wire.u32(301)
    assert reflected.value(wire.LARGE_COMMUNITIES) == wire.u32(64500, 1, 1)
    assert border.provider.wait_route(OWN).value(wire.LARGE_COMMUNITIES) is None
    assert LOG_LINE not in border.kestrel.log()


def test_ours_lets_out_only_what_it_matches_and_nothing_with_only_to_customer(
        network: Network) -> None:
    border = Border(network, **BY_COMMUNITY)
    border.old.announce(CUSTOMERS, path=[703], more=MARKED)
    border.old.announce(TRANSIT, path=[704], more={**MARKED, wire.OTC: wire.u32(704)})
    border.old.announce("8.8.8.0/24", path=[705])
    wait_equal(lambda: len(border.customer.routes()), 3)
    assert border.sent_up() == {CUSTOMERS}
    assert "`ours`" in border.kestrel.ctl("explain", "8.8.8.0/24")
    assert "`ours`" not in border.kestrel.ctl("explain", TRANSIT)
    wait_for(lambda: "such as one from AS 705" in border.kestrel.log(), "the log to say so")


@pytest.mark.parametrize("by_reload", [False, True])
def test_with_ours_an_outsiders_tags_count_for_nothing(network: Network, by_reload: bool) -> None:
    """Bug 424. A path that is empty cannot have come from outside, so its tag is believed."""
    border = Border(network, **({} if by_reload else BY_COMMUNITY))
    victim = "9.9.8.8/32"
    border.old.announce(OWN, more=TAGGED)
    border.old.announce(CUSTOMERS, path=[703], more={**MARKED, **TAGGED})
    border.old.announce(TRANSIT, path=[704], more=TAGGED)
    border.old.announce(victim, path=[704], more={
        wire.COMMUNITIES: wire.u16(65535, 666),
        wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1, 64500, 1, 666)})
    wait_equal(lambda: len(border.client.routes()), 4)
    if by_reload:
        assert border.sent_up() == {OWN}
        border.kestrel.neighbors[0].update(BY_COMMUNITY)
        border.kestrel.reload()
    assert border.sent_up() == {OWN, CUSTOMERS}
    for prefix in (TRANSIT, victim):
        wait_equal(lambda: border.client.wait_route(prefix).value(wire.LARGE_COMMUNITIES), None)


@known_bug("bug 424, behind a reflector of another make")
def test_an_outsiders_tag_counts_for_nothing_once_reflected(network: Network) -> None:
    border = Border(network, **BY_COMMUNITY)
    border.old.announce(TRANSIT, path=[704],
                        more={**TAGGED, wire.ORIGINATOR_ID: wire.packed("10.9.9.9")})
    border.client.wait_route(TRANSIT)
    sent = border.sent_up()
    with symptom():
        assert not sent


@pytest.mark.parametrize("make", [Bird, Frr])
def test_the_log_asks_for_ours_and_a_reload_brings_it(network: Network, make: type[Peer]) -> None:
    kestrel, old = Kestrel(network), make(network, 64500)
    keys = kestrel.add_neighbor(old, None)
    provider = Speaker(network, 702).attach(kestrel, "provider", name="transit")
    start_with(kestrel, provider)
    old.start(kestrel)
    old.announce(OWN)
    old.announce("10.99.0.0/24")
    wait_equal(lambda: len(kestrel.routes()), 2)
    wait_equal(lambda: kestrel.log().count(LOG_LINE), 1)
    assert "`ours`" in kestrel.ctl("explain", OWN)

    keys["ours.prefix"] = "1.0.0.0/16+"
    kestrel.write_config()
    planned = next(line for line in kestrel.query("plan") if line.get("name") == "transit")
    assert planned["advertised_gained"] == 1
    kestrel.reload()
    wait_equal(provider.routes, {OWN: (64500,)})

    del keys["ours.prefix"]
    kestrel.reload()
    provider.wait_withdrawn(OWN)
    kestrel.assert_never_reset(old, provider)


@pytest.mark.parametrize("keys, complaint", [
    ('asn = 7\nrelationship = "peer"\nours = { origin_as = 7 }', "only for a neighbor in our own"),
    ("asn = 64500\nours = {}", "needs a condition"),
    ("asn = 64500\nours = true", "needs a condition"),
    ('asn = 64500\nours = { then = "accept" }', "then")])
def test_a_bad_ours_is_refused(network: Network, keys: str, complaint: str) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    kestrel.more_config = f'[[neighbor]]\naddress = "10.0.0.99"\n{keys}\n'
    kestrel.write_config()
    result = kestrel.attempt("reload")
    assert result.returncode != 0 and complaint in result.stderr
