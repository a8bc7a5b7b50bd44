"""Neighbors whose AS is learned from their OPEN, and neighbors that share an AS."""

import pytest

from harness import tables, wire
from harness.examples import start_example
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird, Frr
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX, OTHER = "1.0.1.0/24", "1.0.2.0/24"
BAD_PEER_AS = (2, 2)


def test_the_example_spine_joins_leaves_of_two_makes(network: Network) -> None:
    spine, bird, frr = Kestrel(network, 65000), Bird(network, 65101), Frr(network, 65299)
    start_example(spine, "spine.toml", {'interface = "swp1"': f'address = "{bird.address}"',
                                        'interface = "swp2"': f'range = "{frr.address}/32"'})
    for leaf, prefix in ((bird, "0.0.0.0/0"), (frr, PREFIX)):
        leaf.start(spine)
        leaf.announce(prefix)
    wait_equal(lambda: frr.routes().get("0.0.0.0/0"), (65000, 65101))
    wait_equal(lambda: bird.routes().get(PREFIX), (65000, 65299))
    assert [spine.neighbor(leaf)["asn"] for leaf in (bird, frr)] == [65101, 65299]


@pytest.mark.parametrize("allowed, asn", [
    ("external", 64500), ("external", 64999), ("external", 0), ("external", 23456),
    ("64400-64600", 64500), ("64400-64600", 64399), ("64400-64600", 64601)])
def test_an_as_of_ours_or_outside_the_span_is_refused(
        network: Network, allowed: str, asn: int) -> None:
    kestrel = Kestrel(network, other_asns=[64999])
    caller = Speaker(network, asn).attach(kestrel, "customer", asn=allowed)
    kestrel.start()
    connection = caller.dial_until_greeted(kestrel)
    connection.send(caller.open_message())
    assert connection.ending() == BAD_PEER_AS
    assert kestrel.neighbor(caller)["asn"] is None


def test_the_baseline_and_the_rules_use_the_learned_as(network: Network) -> None:
    kestrel = Kestrel(network, internet_baseline=True)
    peer = Speaker(network, 200000).attach(kestrel, "peer", asn="external", **{"import": "longer"})
    customer = Speaker(network, 701).attach(kestrel, "customer")
    kestrel.more_config = "[[policy.longer]]\nprepend = 1\n"
    start_with(kestrel, peer, customer)
    customer.announce("1.0.3.0/24", path=[701, 200000])
    peer.announce(OTHER, path=[702])
    peer.announce(PREFIX)
    wait_equal(customer.routes, {PREFIX: (64500, 200000, 200000)})
    assert customer.wait_route(PREFIX).value(wire.OTC) == wire.u32(200000)
    assert "first AS is not the neighbor's" in kestrel.ctl("explain", OTHER)
    wait_for(lambda: "AS is in the path" in kestrel.ctl("explain", "1.0.3.0/24"), "its refusal")


def test_a_new_span_ends_only_the_sessions_outside_it(network: Network) -> None:
    kestrel = Kestrel(network)
    stays, goes = Speaker(network, 65101), Speaker(network, 65201)
    kestrel.neighbors = [{"range": "10.0.0.0/24", "asn": "external", "relationship": "customer"}]
    start_with(kestrel, stays, goes)
    stays.announce(PREFIX)
    goes.announce(OTHER)
    wait_equal(lambda: set(kestrel.routes()), {PREFIX, OTHER})

    kestrel.neighbors[0]["asn"] = "65100-65199"
    kestrel.write_config()
    assert "0 gained, 1 lost" in kestrel.ctl("plan")
    kestrel.reload()
    goes.wait_notification()
    wait_equal(lambda: set(kestrel.routes()), {PREFIX})
    kestrel.assert_never_reset(stays)


def test_a_route_servers_client_of_any_as_cannot_name_anothers_address(network: Network) -> None:
    kestrel = Kestrel(network)
    one, other = (Speaker(network, asn).attach(kestrel, "route-server-client", asn="external")
                  for asn in (701, 702))
    start_with(kestrel, one, other)
    one.announce(OTHER, more={wire.NEXT_HOP: wire.packed(other.address)})
    one.announce(PREFIX)
    wait_equal(other.routes, {PREFIX: (701,)})
    assert "not an address of the client's AS" in kestrel.ctl("explain", OTHER)


def test_leaves_that_allow_their_own_as_hear_each_other(network: Network) -> None:
    spine = Kestrel(network)
    leaves = [Bird(network, 64501, options="allow local as 1;") for _ in range(2)]
    keys = [spine.add_neighbor(leaf, "customer") for leaf in leaves]
    spine.start()
    for leaf in leaves:
        leaf.start(spine)
    spine.wait_established(*leaves)
    leaves[0].announce(PREFIX)
    wait_for(lambda: "AS is in the path" in spine.ctl("explain", PREFIX), "the spine to have it")

    for change, count, path in (({"shared_as": True}, "gained", (64500, 64501)),
                                ({"replace_as": True}, "changed", (64500, 64500)),
                                ({"shared_as": False, "replace_as": False}, "lost", None)):
        keys[1].update(change)
        spine.write_config()
        assert sum(line.get(f"advertised_{count}", 0) for line in spine.query("plan")
                   if line["kind"] == "neighbor") == 1
        spine.reload()
        wait_equal(lambda: leaves[1].routes().get(PREFIX), path)
    spine.assert_never_reset(*leaves)


@pytest.mark.parametrize("key, path", [("shared_as", (64500, 65001, 65001, 7)),
                                       ("replace_as", (64500, 64500, 64500, 7))])
def test_no_route_returns_to_its_router_and_none_with_our_as_is_installed(
        network: Network, key: str, path: tuple[int, ...]) -> None:
    kestrel = Kestrel(network)
    source, second_link, other_site = speakers = [
        Speaker(network, 65001).attach(kestrel, "customer", **{key: True}) for _ in range(3)]
    second_link.id = source.id
    start_with(kestrel, *speakers)
    source.announce(OTHER, path=[65001, 64500, 7])
    source.announce(PREFIX, path=[65001, 65001, 7])
    wait_equal(other_site.routes, {PREFIX: path})
    kestrel.wait_settled()
    assert kestrel.routes() == {PREFIX: (65001, 65001, 7)}
    assert [kestrel.neighbor(speaker)["advertised"] for speaker in speakers] == [0, 0, 1]
    assert "on another session" in kestrel.ctl("explain", PREFIX)


@pytest.mark.parametrize("key", ["shared_as", "replace_as"])
def test_catalogs_keep_a_kestrels_own_as_out_of_its_table(network: Network, key: str) -> None:
    """The first router cuts the table into catalogs, which hold the ends of the paths."""
    first, spine, leaf = Kestrel(network, 64499), Kestrel(network), Kestrel(network, 65001)
    source = Speaker(network, 701).attach(first, "customer")
    first.add_neighbor(spine, "provider")
    spine.add_neighbor(first, "customer")
    spine.add_neighbor(leaf, "customer", **{key: True})
    leaf.add_neighbor(spine, "provider")
    start_with(first, source)
    paths = {tables.prefix(index): (701, 65001 if index % 3 else 702, 1000 + index % 50)
             for index in range(3000)}
    source.send(b"".join(source.announcement([prefix], path) for prefix, path in paths.items()))
    wait_equal(first.routes, paths)
    spine.start()
    leaf.start()
    wait_equal(lambda: leaf.neighbor(spine)["received"], len(paths))
    wait_equal(leaf.routes, {
        prefix: (64500, 64499, *(64500 if asn == 65001 else asn for asn in path))
        for prefix, path in paths.items() if key == "replace_as" or 65001 not in path})
