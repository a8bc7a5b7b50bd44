"""How long 1,000 services, each on 8 of 16 servers, wait until every server has its share."""

import random
import time

from harness import tables
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

SERVERS, SERVICES, COPIES = 16, 1000, 8


def seconds_to_settle(kestrel: Kestrel, offers: int) -> float:
    start = time.monotonic()
    while (sum(line["received"] for line in kestrel.query("show", "neighbors")) != offers
           or not kestrel.summary()["settled"]):
        time.sleep(0.05)
    return time.monotonic() - start


def measure(network: Network) -> tuple[float, float, float]:
    """After all servers come 20 ms apart, after one withdraws, and after it returns."""
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\nmultipath = 64\n"
    servers = [Speaker(network, 64501).attach(kestrel, "customer") for _ in range(SERVERS)]
    start_with(kestrel, *servers)
    dice = random.Random(1)
    homes = {tables.prefix(index): dice.sample(servers, COPIES) for index in range(SERVICES)}
    served = {server: [prefix for prefix, its in homes.items() if server in its]
              for server in servers}
    for server in servers:
        end_table(server)
    seconds_to_settle(kestrel, 0)
    for server in servers:
        server.announce(*served[server])
        time.sleep(0.02)
    offers, first = SERVICES * COPIES, servers[0]
    filled = seconds_to_settle(kestrel, offers)
    first.withdraw(*served[first])
    left = seconds_to_settle(kestrel, offers - len(served[first]))
    first.announce(*served[first])
    return filled, left, seconds_to_settle(kestrel, offers)
