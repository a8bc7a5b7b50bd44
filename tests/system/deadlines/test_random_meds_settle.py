"""Any arrangement of reflectors settles, whatever MEDs the providers give each prefix."""

import random
import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

MED = 4
COUNT = 300
# Routers 0 to 3 have the providers. Each pair is a reflector and its client; 4 and 5 also meet.
ARRANGEMENTS = {
    "one": [(4, 0), (4, 1), (4, 2), (4, 3)],
    "side_by_side": [(4, 0), (4, 1), (5, 2), (5, 3)],
    "hierarchy": [(4, 0), (4, 1), (5, 2), (5, 3), (5, 4)],
    "borders_reflect": [(0, 1), (2, 3), (4, 0), (4, 2), (5, 1), (5, 3)],
}


@pytest.mark.parametrize("arrangement", ARRANGEMENTS)
def test_random_meds_settle(network: Network, arrangement: str) -> None:
    chance = random.Random(1)
    clients = ARRANGEMENTS[arrangement]
    routers = [Kestrel(network) for _ in range(1 + max(max(pair) for pair in clients))]
    for reflector, client in clients:
        routers[reflector].add_neighbor(routers[client], None, reflector_client=True)
        routers[client].add_neighbor(routers[reflector], None)
    if len(routers) == 6 and (5, 4) not in clients:
        routers[4].add_neighbor(routers[5], None)
        routers[5].add_neighbor(routers[4], None)
    providers: list[Speaker] = []
    customers = [Speaker(network, 64510).attach(router, "customer") for router in routers]
    for index, (router, customer) in enumerate(zip(routers, customers)):
        own = [Speaker(network, asn).attach(router, "provider")
               for asn in (64501, 64502, 64503) if index < 4]
        start_with(router, customer, *own)
        providers += own
    for reflector, client in clients:
        routers[reflector].wait_established(routers[client])

    for prefix in map(tables.prefix, range(COUNT)):
        for provider in chance.sample(providers, chance.randint(3, 8)):
            provider.announce(prefix, path=[provider.asn, 64999],
                              more={MED: wire.u32(10 * chance.randrange(4))})
    last_change = quiet_since = time.monotonic()
    heard = 0
    while time.monotonic() < quiet_since + 6:
        time.sleep(0.1)
        if heard != (heard := sum(len(customer.session.updates) for customer in customers)):
            quiet_since = time.monotonic()
        assert quiet_since < last_change + 60
    print(f"settled after {quiet_since - last_change:.1f} s and {heard} UPDATEs")
    for customer in customers:
        for prefix in map(tables.prefix, range(COUNT)):
            customer.wait_route(prefix)
