"""Three cuts of 2.8 s leave the only routes of a neighbor that sends keepalives between them."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.border import withdrawn_from
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.openbgpd import OpenBgpd
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CUTS = 3
PHASES = 10  # one customer for each, since the outcome depends on when its keepalives are due


@known_race("bug 911")
def test_only_routes_stay(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64600).attach(kestrel, "provider")
    customers = [OpenBgpd(network, 64501 + index) for index in range(PHASES)]
    for customer in customers:
        kestrel.add_neighbor(customer, "customer")
    start_with(kestrel, provider)
    for index, customer in enumerate(customers):
        customer.start(kestrel)
        customer.announce(f"40.0.{index}.0/24")
    wait_equal(lambda: len(provider.routes()), PHASES)

    def cut(index: int) -> None:
        host = customers[index].host
        time.sleep(3 + 3 * index / PHASES)
        for _ in range(CUTS):
            with dropping(host, ""), dropping(kestrel.host, f"ip saddr {host.ipv4}"):
                time.sleep(2.8)
            time.sleep(2.9)

    with ThreadPoolExecutor(PHASES) as pool:
        list(pool.map(cut, range(PHASES)))
    time.sleep(8)
    withdrawn = withdrawn_from(provider)
    with symptom():
        assert withdrawn == []
