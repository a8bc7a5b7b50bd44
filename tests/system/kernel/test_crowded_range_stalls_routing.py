"""Sessions stay up while many routes of the host appear in a range, under a learned route."""

import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for


def check(network: Network, announced: str) -> None:
    kestrel, customer = Kestrel(network), Kestrel(network, 64502)
    kestrel.more_config = "[fib]\n"
    kestrel.add_neighbor(customer, "customer")
    customer.add_neighbor(kestrel, "provider")
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.neighbors.append({"range": "20.0.0.0/15", "asn": 64509, "relationship": "customer"})
    kestrel.host.ip("route add 20.0.0.0/15 via 10.0.0.103")
    customer.start()
    start_with(kestrel, provider)
    provider.announce(announced)
    wait_for(customer.routes, "the provider's route")
    kestrel.wait_settled()

    kestrel.host.ip(*(f"route add 20.0.{index >> 8}.{index & 255} via 10.0.0.104"
                      for index in range(20_000)))
    time.sleep(25)
    try:
        customer.assert_never_reset(kestrel)
    finally:
        kestrel.kill()  # it may be too busy to stop


def test_crowded_range_stalls_routing(network: Network) -> None:
    check(network, "20.0.0.0/16")
