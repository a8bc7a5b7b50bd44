"""The reload that gives a router its first route-server client ends no other session."""

import random

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

CLIENT = "route-server-client"


def test_first_client_resets_catalogs(network: Network) -> None:
    server, peer = Kestrel(network), Kestrel(network, 64501)
    server.add_neighbor(peer, "peer")
    peer.add_neighbor(server, "peer")
    server.start()
    peer.start()
    server.wait_established(peer)

    Speaker(network, 64502).attach(server, CLIENT)
    server.reload()
    server.assert_never_reset(peer)


def test_catalogs_go_on_beside_clients(network: Network) -> None:
    """A customer's catalog has the prefixes that the clients offer too."""
    prefixes = [tables.prefix(index) for index in range(200)]
    server, customer = Kestrel(network), Kestrel(network, 64501, originate=prefixes)
    server.add_neighbor(customer, "customer")
    customer.add_neighbor(server, "provider")
    server.start()
    customer.start()
    wait_equal(lambda: len(server.routes()), len(prefixes))

    one, other = (Speaker(network, asn).attach(server, CLIENT)
                  for asn in (64502, 64503))
    server.reload()
    one.connect(server)
    other.connect(server)
    before = {prefix: (64500, 64501) for prefix in prefixes}
    wait_equal(other.routes, before)
    one.announce(*prefixes[:50], path=[64502, 64501])
    wait_equal(lambda: server.neighbor(one)["accepted"], 50)
    server.assert_never_reset(customer)

    customer.kill()
    wait_equal(other.routes, dict.fromkeys(prefixes[:50], (64502, 64501)))
    wait_equal(one.routes, {})


@pytest.mark.parametrize("seed", range(2))
def test_clients_get_the_same_with_catalogs_as_without(network: Network, seed: int) -> None:
    prefixes = [tables.prefix(index) for index in range(300)]
    worlds = []
    for route_groups in True, False:
        server = Kestrel(network, route_groups=route_groups)
        customer = Kestrel(network, 64501, originate=prefixes[:100])
        provider = Kestrel(network, 64504, originate=prefixes[50:200])
        for other, it_is, we_are in ((customer, "customer", "provider"),
                                     (provider, "provider", "customer")):
            server.add_neighbor(other, it_is)
            other.add_neighbor(server, we_are)
        stub = Speaker(network, 64505).attach(customer, "customer")
        start_with(customer, stub)
        provider.start()
        server.start()
        server.wait_established(customer, provider)
        for index, prefix in enumerate(prefixes[150:]):
            stub.announce(prefix, path=[64505, 64502 + index % 2 * 100])
        clients = [Speaker(network, 64502).attach(server, CLIENT),
                   Speaker(network, 64503).attach(server, CLIENT),
                   Speaker(network, 64506).attach(server, CLIENT, export="picky")]
        server.more_config = '[[policy.picky]]\nif.first_as = [64501, 64502]\nthen = "reject"'
        server.reload()
        for client in clients:
            client.connect(server)
        worlds.append((server, customer, provider, [stub, *clients]))

    chance = random.Random(seed)
    for step in range(12):
        for _ in range(4):
            who, withdraws = chance.randrange(4), chance.random() < 0.4
            some = chance.sample(prefixes, chance.choice([1, 20, 150]))
            origin = chance.choice([7, 8, 64503])
            for *_, speakers in worlds:
                if withdraws:
                    speakers[who].withdraw(*some)
                else:
                    speakers[who].announce(*some, path=[speakers[who].asn, origin])
        for server, customer, provider, _ in worlds:
            if step == 11:
                server.assert_never_reset(customer, provider)
                customer.kill()
            for router in (customer, server, provider, server)[step == 11:]:
                router.wait_settled()
        wait_for(lambda: all(one.routes() == other.routes()
                             for one, other in zip(worlds[0][3][1:], worlds[1][3][1:])),
                 "the clients' tables to agree")
