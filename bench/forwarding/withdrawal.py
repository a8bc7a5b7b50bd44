"""The preferred provider withdraws its whole table by UPDATEs, while another offers all of it."""

import time
from dataclasses import dataclass

from harness import tables
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES_PER_ATTRIBUTE_SET = 6
PATIENCE = 300


@dataclass(frozen=True)
class Result:
    most_missing_at_the_customer: int
    seconds_until_replaced: float


def measure(size: int) -> Result:
    with Network() as network:
        router, customer = Kestrel(network, 64500), Kestrel(network, 64503)
        router.more_config = "[fib]"
        providers = [Speaker(network, asn).attach(router, "provider") for asn in (64501, 64502)]
        router.add_neighbor(customer, "customer")
        customer.add_neighbor(router, "provider")
        customer.start()
        start_with(router, *providers)
        table = range(10 << 16, (10 << 16) + size)  # clear of the hosts' own subnet
        for provider in providers:
            provider.send(tables.announcements(provider, table, PREFIXES_PER_ATTRIBUTE_SET))
            end_table(provider)
        wait_equal(lambda: (router.neighbor(providers[1])["received"], router.summary()["settled"],
                            customer.summary()["routes"]), (size, True, size), PATIENCE)

        withdrawals = tables.withdrawals(table)
        changes = customer.summary()["changes"]
        started, fewest = time.monotonic(), size
        providers[0].send(withdrawals)
        while (seen := customer.summary())["changes"] < changes + size or seen["routes"] < size:
            assert time.monotonic() < started + PATIENCE, "the routes were never replaced"
            fewest = min(fewest, seen["routes"])
            time.sleep(0.02)
        return Result(size - fewest, round(time.monotonic() - started, 1))
