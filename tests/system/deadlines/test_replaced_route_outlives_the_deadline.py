"""A route that its source has replaced leaves the neighbors in time, though the kernel stalls.

The new best route has another gateway, so it cannot be announced meanwhile. In the control the
provider withdraws the route instead.
"""

import time

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX, end_table, via
from harness.kestrel import Kestrel
from harness.network import Network
from harness.router import AsPath
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

DEADLINE = 9 + 5
SHORT, LONGER, LONGEST = (64501, 7), (64501, 5, 7), (64501, 8, 9, 7)


@pytest.mark.parametrize("case", ["backup_wins", "new_next_hop", "equal_backup_lost", "control"])
def test_replaced_route_outlives_the_deadline(network: Network, case: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n[[policy.med]]\nset_med = 10\n"
    first, second = (Speaker(network, 64501).attach(kestrel, "provider") for _ in range(2))
    rules = {"export": "med"} if case == "equal_backup_lost" else {}
    customer = Speaker(network, 64503).attach(kestrel, "customer", **rules)
    start_with(kestrel, first, second, customer)
    first.announce(PREFIX, path=SHORT)
    if case != "new_next_hop":
        second.announce(PREFIX, path=SHORT if case == "equal_backup_lost" else LONGER)
    for speaker in first, second, customer:
        end_table(speaker)
    wait_equal(customer.routes, {PREFIX: (64500, *SHORT)})
    kestrel.wait_settled()
    with frozen_thread(kestrel.process.pid, "kernel"):
        if case == "control":
            first.withdraw(PREFIX)
        else:
            first.announce(PREFIX, path=LONGEST,
                           more=via("10.0.0.77") if case == "new_next_hop" else {})
        if case == "equal_backup_lost":
            wait_equal(lambda: kestrel.query("show", "routes")[0]["next_hop"], second.address)
            second.withdraw(PREFIX)
        time.sleep(DEADLINE + 6)
        held = customer.routes().get(PREFIX)
    kestrel.assert_never_reset(first, customer)
    assert held != (64500, *SHORT)


def test_with_add_path_a_replaced_route_goes_and_a_beaten_one_stays(network: Network) -> None:
    beaten = "198.51.100.0/24"
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    first, second = (Speaker(network, 64501).attach(kestrel, "provider") for _ in range(2))
    customer = PathSpeaker(network, 64503, kestrel, "customer", RECEIVE, hold_time=9)
    start_with(kestrel, first, second, customer)
    first.announce(PREFIX, path=SHORT)
    first.announce(beaten, path=LONGEST)
    second.announce(PREFIX, path=LONGER)
    for speaker in first, second, customer:
        end_table(speaker)
    kept: dict[str, list[AsPath]] = {beaten: [(64500, *LONGEST)]}
    wait_equal(lambda: paths_at(customer), kept | {PREFIX: [(64500, *SHORT)]})
    kestrel.wait_settled()
    with frozen_thread(kestrel.process.pid, "kernel"):
        second.announce(beaten, path=LONGER)
        first.announce(PREFIX, path=LONGEST)
        time.sleep(DEADLINE)
        held = paths_at(customer)
    assert held == kept
    wait_equal(lambda: paths_at(customer), dict.fromkeys([PREFIX, beaten], [(64500, *LONGER)]))
