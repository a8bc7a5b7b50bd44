"""Whether BFD stays calm while a router fills its kernel and sends many neighbors a full table."""

import itertools
from dataclasses import dataclass

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

from .failover import BfdListener
from .testbed import OWN_ASN, Table, write_prefixes


@dataclass(frozen=True)
class Result:
    false_alarms: int
    longest_gap_ms: int  # between the router's BFD packets, at any neighbor; 900 is an alarm


def measure(table: Table, neighbors: int) -> Result:
    """The table comes and goes twice, with every BFD session up beforehand."""
    with Network() as network:
        router, provider = Kestrel(network, OWN_ASN), Kestrel(network, OWN_ASN + 1)
        customers = [Kestrel(network, OWN_ASN + 2 + index) for index in range(neighbors)]
        router.more_config = "[fib]"
        router.add_neighbor(provider, "provider", bfd=True)
        provider.add_neighbor(router, "customer", bfd=True)
        for customer in customers:
            router.add_neighbor(customer, "customer", bfd=True)
            customer.add_neighbor(router, "provider", bfd=True)
        daemons = [router, provider, *customers]
        for daemon in daemons:
            daemon.start()
        wait_equal(lambda: {each["bfd"] for each in router.query("show", "neighbors")}, {"up"})
        listeners = [BfdListener(customer.host) for customer in customers]

        for count in [len(table.all()), 0] * 2:
            addresses = table.all()[:count]
            provider.settings["originate_file"] = str(write_prefixes(provider.host, addresses))
            provider.reload("--force")
            for customer in customers:
                wait_equal(lambda: customer.summary()["routes"], count, patience=300)
            router.wait_settled()

        gaps = [later - earlier for listener in listeners
                for earlier, later in itertools.pairwise(listener.arrivals_ns(router.address))]
        alarms = sum(daemon.log().count("BFD:") for daemon in daemons)
    return Result(alarms, max(gaps) // 10**6)
