"""A starting router announces nothing until its kernel has every table, also those of a range."""

import time

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker


def run(network: Network, by_range: bool) -> None:
    router = Kestrel(network, 64500, originate=["192.0.2.0/24"])
    router.more_config = "[fib]\n"
    provider, customer = Speaker(network, 64501), Speaker(network, 64502)
    for speaker, role in ((provider, "provider"), (customer, "customer")):
        place = {"range": f"{speaker.address}/32"} if by_range else {"address": speaker.address}
        router.neighbors.append({**place, "asn": speaker.asn, "relationship": role,
                                 "passive": True})
    router.start()
    time.sleep(1)  # the neighbors' redial
    provider.connect(router)
    customer.connect(router)
    for part in range(6):  # its table takes 3 s, with no End-of-RIB so far
        provider.send(tables.announcements(provider, range(100 * part, 100 * part + 100)))
        time.sleep(0.5)
    assert len(customer.routes()) == 0
    customer.wait_route("192.0.2.0/24")


def test_warm_up_ignores_ranges(network: Network) -> None:
    run(network, by_range=True)


def test_warm_up_ignores_ranges_control(network: Network) -> None:
    run(network, by_range=False)
