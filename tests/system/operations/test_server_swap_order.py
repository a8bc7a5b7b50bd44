"""A member of a route server withdraws some prefixes, and then announces as many others.

A client that is owed 900 routes before and after, and allows 1,300, must keep its session.
"""

import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import LimitedBird
from harness.peers.frr import Frr
from harness.peers.peer import Peer
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

SIZE = 900
OLD, NEW = range(SIZE), range(30000, 30000 + SIZE)


def swap(server: Kestrel, member: Speaker, client: Peer) -> None:
    wait_equal(lambda: len(client.routes()), SIZE)
    time.sleep(1)
    member.send(tables.withdrawals(OLD) + tables.announcements(member, NEW, 10))
    wait_for(lambda: server.neighbor(client)["state"] != "established"
             or set(client.routes()) == set(map(tables.prefix, NEW)), "the swap")
    time.sleep(1)
    seen = server.neighbor(client)
    assert (seen["state"], seen["established_count"]) == ("established", 1), seen["last_error"]


@pytest.mark.parametrize("others", [2, pytest.param(1, id="control")])
def test_with_other_offers_that_the_client_may_not_have(network: Network, others: int) -> None:
    server = Kestrel(network, 64500)
    client = LimitedBird(network, 64501, options="enforce first as off;")
    server.add_neighbor(client, "route-server-client")
    member, *rivals = (Speaker(network, asn).attach(server, "route-server-client")
                       for asn in [64510] + [64511] * others)
    start_with(server, member, *rivals)
    client.start(server)
    member.send(tables.announcements(member, OLD, 10))
    for rival in rivals:
        rival.announce(*map(tables.prefix, OLD), path=[64511, 1, 2, 3],
                       more={wire.COMMUNITIES: wire.u16(0, client.asn)})
    swap(server, member, client)


@pytest.mark.parametrize("case", ["bird-with-a-rule", "frr", "control-bird", "control-frr"])
def test_with_a_client_that_shares_no_updates(network: Network, case: str) -> None:
    """It has a rule of its own, or takes extended messages. In a control the bystander is alike."""
    server = Kestrel(network, 64500)
    server.more_config = '[[policy.own]]\nif.path_contains = 174\nthen = "reject"\n'
    client = (Frr(network, 64501, options="maximum-prefix 1300") if "frr" in case
              else LimitedBird(network, 64501, options="enforce first as off;"))
    server.add_neighbor(client, "route-server-client")
    if "rule" in case:
        server.neighbors[0]["export"] = "own"
    member = Speaker(network, 64510).attach(server, "route-server-client")
    bystander = Speaker(network, 64511, extended_messages=case == "control-frr")
    start_with(server, member, bystander.attach(server, "route-server-client"))
    client.start(server)
    member.send(tables.announcements(member, OLD, 10))
    swap(server, member, client)


def test_with_a_table_that_takes_many_rounds(network: Network) -> None:
    size = 100_000
    server = Kestrel(network, 64500)
    client, member, *rivals = (Speaker(network, asn).attach(server, "route-server-client")
                               for asn in (64501, 64510, 64511, 64511))
    start_with(server, client, member, *rivals)
    member.send(tables.announcements(member, range(size), 10))
    for rival in rivals:
        for start in range(0, size, 500):
            rival.announce(*map(tables.prefix, range(start, start + 500)), path=[64511, 1, 2, 3],
                           more={wire.COMMUNITIES: wire.u16(0, client.asn)})
        wait_equal(lambda: server.neighbor(rival)["received"], size)
    wait_equal(lambda: len(client.session.routes), size)

    new = range(size, 2 * size)
    member.send(tables.withdrawals(range(size)) + tables.announcements(member, new, 10))
    wait_equal(lambda: set(client.routes()), set(map(tables.prefix, new)))
    assert client.most_held() == size
