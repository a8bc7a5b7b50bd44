"""A reload that changes 16,000 neighbors holds up no withdrawal past its deadline (bug 800)."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.border import PREFIX
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

NEIGHBORS = 16_000
DEADLINE = 14


@pytest.mark.timed
@pytest.mark.alone
@pytest.mark.parametrize("changed", [NEIGHBORS, 10], ids=["trigger", "control"])
def test_a_withdrawal_is_passed_on_in_time(network: Network, changed: int) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    many: list[Record] = [{"address": f"10.1.{n // 250}.{n % 250 + 1}", "asn": 100_000 + n,
                           "relationship": "peer", "passive": True} for n in range(NEIGHBORS)]
    kestrel.neighbors += many
    start_with(kestrel, provider, customer)
    provider.announce(PREFIX)
    wait_equal(lambda: PREFIX in customer.session.routes, True)
    for one in many[:changed]:
        one["asn"] += 100_000

    with ThreadPoolExecutor() as pool:
        pool.submit(kestrel.reload, "--confirm", "300")
        time.sleep(1)
        began = time.monotonic()
        provider.withdraw(PREFIX)
        while PREFIX in customer.session.routes and time.monotonic() < began + 60:
            time.sleep(0.05)
        took = time.monotonic() - began

    print(f"\nThe withdrawal took {took:.1f} s.")
    assert took < DEADLINE
    kestrel.assert_never_reset(provider)
