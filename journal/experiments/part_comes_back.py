"""Shows what becomes of packets when we originate a part of a customer that accepts that route.

    provider -- us -- customer        The customer may also have a link to the provider.

Copy it into tests/system, and give it to `pytest -n 4 -rP`.
"""

import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.traffic import arrivals, expired_packets

BLOCK, PART, UNUSED, OURS = "45.10.0.0/22", "45.10.3.0/24", "45.10.3.128/25", "45.10.3.1"


@pytest.mark.parametrize("drops_what_comes_back", [False, True])
@pytest.mark.parametrize("is_dual_homed", [False, True])
def test_show(network: Network, is_dual_homed: bool, drops_what_comes_back: bool) -> None:
    provider, us, customer = routers = [Kestrel(network, asn) for asn in (701, 702, 703)]
    us.settings["originate"], customer.settings["originate"] = [PART], [BLOCK]
    us.host.ip(f"address add {OURS}/32 dev lo")
    pairs = [(provider, us), (us, customer), (provider, customer)][:2 + is_dual_homed]
    for number, (seller, buyer) in enumerate(pairs, 1):
        cable = Cable(number, seller.host, buyer.host)
        seller.add_neighbor(buyer, "customer", address=cable.far.ipv4)
        buyer.add_neighbor(seller, "provider", address=cable.near.ipv4)
    for router in routers:
        forward_packets(router.host)
        router.more_config = "[fib]\n"
        router.start()
    if drops_what_comes_back:
        us.host.ip(f"rule add pref 10 iif cable2 to {PART} lookup main suppress_prefixlength 23",
                   f"rule add pref 11 iif cable2 to {PART} unreachable")
    time.sleep(8)
    outsider = Speaker(network, 704)
    outsider.host.ip(f"route add default via {provider.address}")
    arrivals(outsider.host, UNUSED, {"customer": (customer.host, "cable2")})
    looped = sum(expired_packets(router.host) for router in routers)
    print(f"RESULT dual-homed {is_dual_homed}, rules {drops_what_comes_back}: {looped} of 64 looped,"
          f" and the customer reaches our address by {gateway_to(customer.host, OURS)}")
