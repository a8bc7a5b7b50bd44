"""Beside busy programs, giving way keeps withdrawn routes past promise 2's deadline.

A peer withdraws 300,000 routes that a provider backs up. The control loses the same routes with the
session, which the pauses exempt. BUSY_PROGRAMS suits a machine on which that takes about 8 s.
"""

import os
import time

import pytest

from harness import tables
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import moment_when, wait_equal

pytestmark = [pytest.mark.timed, pytest.mark.alone]

ROUTES = range(300_000)
BUSY_PROGRAMS = 28
DEADLINE = 14


@pytest.mark.parametrize("is_withdrawn", [
    pytest.param(True, id="trigger", marks=known_race("bug 831")),
    pytest.param(False, id="control")])
def test_giving_way_misses_the_deadline(network: Network, is_withdrawn: bool) -> None:
    router = Kestrel(network)
    peer = Speaker(network, 64501).attach(router, "peer")
    provider = Speaker(network, 64502).attach(router, "provider")
    customers = [Kestrel(network, 64600 + number, route_groups=False) for number in range(7)]
    *other_cores, core = sorted(os.sched_getaffinity(0))
    for customer in customers:
        router.add_neighbor(customer, "customer")
        customer.add_neighbor(router, "provider")
        customer.start(["taskset", "-c", ",".join(map(str, other_cores))])
    start_with(router, peer, provider)
    for speaker in (peer, provider):
        speaker.send(tables.announcements(speaker, ROUTES, per_set=2))
        end_table(speaker)
        wait_equal(lambda: router.neighbor(speaker)["accepted"], len(ROUTES))
    for customer in customers:
        wait_equal(lambda: customer.summary()["routes"], len(ROUTES))
    router.wait_settled()
    withdrawals = tables.withdrawals(ROUTES)
    time.sleep(15)  # until the good news of the start is forgotten
    os.sched_setaffinity(router.process.pid, {core})
    for _ in range(BUSY_PROGRAMS):
        router.host.start(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
    time.sleep(1)
    goals = [customer.summary()["changes"] + len(ROUTES) for customer in customers]

    def all_have_changed() -> bool:
        time.sleep(0.2)
        return all(customer.summary()["changes"] >= goal
                   for customer, goal in zip(customers, goals))

    began = time.monotonic()
    peer.send(withdrawals) if is_withdrawn else peer.disconnect()
    seconds = moment_when(all_have_changed, "the routes to go") - began
    print(f"the routes went in {seconds:.1f} s")
    with symptom():
        assert seconds < DEADLINE
