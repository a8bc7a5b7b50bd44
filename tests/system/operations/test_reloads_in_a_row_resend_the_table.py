"""Twelve reloads, each of which adds one prefix to an export rule and changes the
preference of backups that stay unused. The control leaves that preference alone.

The customer must be sent only the twelve withdrawals.
"""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

SIZE = 300_000
OTHER_RULES = "".join(f'[[policy.in]]\nif.path_contains = {asn}\nthen = "reject"\n'
                      for asn in range(1000, 1100))


@pytest.mark.parametrize("case,pause", [("both", 0.25), ("control", 0.25)])
def test_reloads_in_a_row(network: Network, case: str, pause: float) -> None:
    def write_rules(step: int) -> None:
        refused = [tables.prefix(index) for index in range(step + 1)]
        router.more_config = (
            f'[[policy.out]]\nif.prefix = {refused}\nthen = "reject"\n'
            f'[[policy.in]]\nset_preference = {50 + step * (case == "both")}\n'
            + OTHER_RULES)

    router = Kestrel(network, 100, hold_time=90)
    providers = [Speaker(network, 201 + n).attach(router, "provider") for n in range(6)]
    for backup in router.neighbors[1:]:
        backup["import"] = "in"
    customer = Speaker(network, 300).attach(router, "customer", export="out")
    write_rules(0)
    start_with(router, *providers)
    for provider in providers:
        provider.send(tables.announcements(provider, range(SIZE), 3))
    for provider in providers:
        wait_equal(lambda: router.neighbor(provider)["received"], SIZE)
    customer.connect(router)
    wait_equal(lambda: len(customer.session.routes), SIZE - 1)
    router.wait_settled()
    time.sleep(1)
    before = len(customer.session.updates)
    for step in range(1, 13):
        write_rules(step)
        router.reload()
        time.sleep(pause)
    router.wait_settled()
    wait_equal(lambda: len(customer.session.routes), SIZE - 13)
    time.sleep(3)
    router.kill()
    assert sum(len(update.announced) for update in customer.session.updates[before:]) == 0
