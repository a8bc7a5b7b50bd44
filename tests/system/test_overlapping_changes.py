"""Changes that meet a reload half done still leave each neighbor with just what it is owed."""

from collections.abc import Sequence

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CLIENT = "route-server-client"
LARGE = 40_000  # with a path each, so that a reload takes many turns
LIMIT = 20_000
REFUSE_ALL = '[[policy.nothing]]\nthen = "reject"\n'


def prefixes(indexes: Sequence[int]) -> set[str]:
    return {tables.prefix(index) for index in indexes}


def wait_holding(neighbor: Speaker, indexes: Sequence[int]) -> None:
    wait_equal(lambda: set(neighbor.session.routes.copy()), prefixes(indexes))


@pytest.mark.parametrize("fate", ["removed", "filtered"])
def test_routes_leave_a_client_that_the_same_reload_bars(network: Network, fate: str) -> None:
    server = Kestrel(network)
    member, client = (Speaker(network, asn).attach(server, CLIENT) for asn in (600, 601))
    start_with(server, member, client)
    member.announce(*prefixes(range(3)), more={wire.COMMUNITIES: wire.u16(0, 999, 9, 601)})
    wait_holding(client, range(3))

    server.more_config = f'{REFUSE_ALL}[route_server]\nnot_to = ["0:PEER", "9:PEER"]'
    if fate == "removed":
        del server.neighbors[0]
    else:
        server.neighbors[0]["import"] = "nothing"
    server.reload()
    wait_holding(client, [])


def test_routes_leave_a_client_whose_rules_change_twice(network: Network) -> None:
    server = Kestrel(network)
    member, client = (Speaker(network, asn).attach(server, CLIENT) for asn in (600, 601))
    server.more_config = REFUSE_ALL + "".join(
        f'[[policy.slow]]\nif.as_path = "* {asn} *"\nthen = "reject"\n' for asn in range(1, 500))
    start_with(server, member, client)
    member.send(tables.announcements(member, range(LARGE), per_set=1))
    wait_holding(client, range(LARGE))

    server.neighbors[1]["export"] = "slow"
    server.reload()
    server.neighbors[1]["export"] = server.neighbors[0]["import"] = "nothing"
    server.reload()
    wait_holding(client, [])


def test_a_removed_export_rule_ends_also_for_routes_that_change_meanwhile(network: Network) -> None:
    kestrel = Kestrel(network)
    tagging = Speaker(network, kestrel.asn).attach(kestrel, None)
    tagging.capabilities += wire.capability(240, b"KRFL\0")  # as a Kestrel
    plain = Speaker(network, kestrel.asn).attach(kestrel, None)
    customer = Speaker(network, 64502).attach(kestrel, "customer", export="mark")
    kestrel.more_config = (
        f'{REFUSE_ALL}[[policy.mark]]\nif.community = "64500:1:1"\nadd_communities = "7:7"')
    start_with(kestrel, tagging, plain, customer)

    def table(internal: Speaker, more: dict[int, bytes]) -> bytes:
        return b"".join(internal.announcement([tables.prefix(index)], [100_000 + index], more)
                        for index in range(LARGE))

    def communities() -> list[bool]:
        return [wire.COMMUNITIES in route.attributes
                for route in customer.session.routes.copy().values()]

    # Other ASes never see this tag, so to them the two internal neighbors' routes look alike.
    tagging.send(table(tagging, {wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)}))
    wait_equal(lambda: communities().count(True), LARGE)
    plain.send(table(plain, {}))
    wait_equal(lambda: kestrel.neighbor(plain)["accepted"], LARGE)

    del kestrel.neighbors[2]["export"]
    kestrel.neighbors[0]["import"] = "nothing"
    kestrel.reload()
    wait_equal(lambda: communities().count(False), LARGE)


SWAPS = pytest.mark.parametrize(("old", "new"), [
    (range(LIMIT), range(LIMIT, 2 * LIMIT)), (range(LIMIT, 2 * LIMIT), range(LIMIT))],
    ids=["for-later-ones", "for-earlier-ones"])


@SWAPS
def test_a_swap_of_own_prefixes_keeps_a_neighbors_limit(
        network: Network, old: range, new: range) -> None:
    kestrel = Kestrel(network, originate=sorted(prefixes(old)))
    plain = Speaker(network, 64501).attach(kestrel, "provider")
    strict = Kestrel(network, 64502)
    kestrel.add_neighbor(strict, "provider")
    strict.add_neighbor(kestrel, "customer", max_prefixes=LIMIT)
    strict.start()
    start_with(kestrel, plain)
    wait_holding(plain, old)
    wait_equal(lambda: strict.summary()["routes"], LIMIT)

    kestrel.settings["originate"] = sorted(prefixes(new))
    kestrel.reload()
    wait_holding(plain, new)
    wait_equal(lambda: set(strict.routes()), prefixes(new))
    assert plain.most_held() == LIMIT
    strict.assert_never_reset(kestrel)


@SWAPS
@pytest.mark.parametrize("direction", ["import", "export"])
@pytest.mark.parametrize("relationships", [("customer", "provider"), (CLIENT, CLIENT)],
                         ids=["router", "route-server"])
def test_a_swap_of_prefix_lists_keeps_a_neighbors_limit(
        network: Network, relationships: tuple[str, str], direction: str, old: range,
        new: range) -> None:
    kestrel = Kestrel(network)
    source = Speaker(network, 64501).attach(kestrel, relationships[0], max_prefixes=2 * LIMIT)
    neighbor = Speaker(network, 64502).attach(kestrel, relationships[1])
    kestrel.neighbors[0 if direction == "import" else 1][direction] = "listed"
    kestrel.more_config = ('[prefix_list.some]\nfile = ["some.txt"]\n'
                           '[[policy.listed]]\nunless.prefix_list = "some"\nthen = "reject"')
    kestrel.host.write("some.txt", "\n".join(prefixes(old)))
    start_with(kestrel, source, neighbor)
    source.send(tables.announcements(source, range(2 * LIMIT), per_set=1))
    wait_holding(neighbor, old)
    wait_equal(lambda: kestrel.neighbor(source)["received"], 2 * LIMIT)

    kestrel.host.write("some.txt", "\n".join(prefixes(new)))
    kestrel.reload()
    wait_holding(neighbor, new)
    assert neighbor.most_held() == LIMIT
