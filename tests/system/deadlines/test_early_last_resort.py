"""Behind a stalled kernel, a customer keeps a route while that works, or its deadline is far off.

A better route has come and cannot be announced. promises.md allows a withdrawal in its place only
in the last 2.5 s before the deadline of the route that the customer holds.
"""

import time

from harness import tables
from harness.add_path import RECEIVE, PathSpeaker, paths_at, withdrawn_from
from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

DEADLINE = 9 + 5


def three_providers(network: Network) -> tuple[Kestrel, list[Speaker]]:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\nmultipath = 2\n"
    return kestrel, [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(3)]


def paths_left(network: Network, second_is_lost_after: float | None) -> list[int]:
    """The customer holds two paths. The first is lost, and its deadline passes."""
    kestrel, (first, second, better) = three_providers(network)
    customer = PathSpeaker(network, 64510, kestrel, "customer", RECEIVE, hold_time=9)
    start_with(kestrel, first, second, better, customer)
    for provider in first, second:
        provider.announce(PREFIX, path=(provider.asn, 7))
    for speaker in first, second, better, customer:
        end_table(speaker)
    wait_equal(lambda: len(customer.routes()), 2)
    kestrel.wait_settled()
    with frozen_thread(kestrel.process.pid, "kernel"):
        better.announce(PREFIX)
        wait_equal(lambda: kestrel.query("show", "routes")[0]["next_hop"], better.address)
        first.withdraw(PREFIX)
        if second_is_lost_after:
            time.sleep(second_is_lost_after)
            second.withdraw(PREFIX)
        time.sleep(DEADLINE - (second_is_lost_after or 0))
        held = paths_at(customer).get(PREFIX, [])
    wait_equal(lambda: paths_at(customer), {PREFIX: [(64500, better.asn)]})
    return [path[1] for path in held]


def test_a_further_path_stays_while_it_works(network: Network) -> None:
    assert paths_left(network, None) == [64502]


@known_bug("bug 703: an ADD-PATH neighbor's paths share one deadline")
def test_a_further_path_has_a_deadline_of_its_own(network: Network) -> None:
    left = paths_left(network, 9)
    with symptom():
        assert left == [64502]


def test_a_slow_readers_beaten_route_has_its_time_from_its_loss(network: Network) -> None:
    kestrel, (best, better, first) = three_providers(network)
    reader = Speaker(network, 64510).attach(kestrel, "customer")
    reader.receive_buffer = 16384
    start_with(kestrel, best, better, first, reader)
    table = range(10_000)
    first.send(tables.announcements(first, table, per_set=1))
    for speaker in best, better, first, reader:
        end_table(speaker)
    wait_equal(lambda: len(reader.session.routes), len(table))
    kestrel.wait_settled()
    reader.bytes_per_second = 10_000
    for n in table:
        better.announce(tables.prefix(n), path=(better.asn, 100_000 + n))
    time.sleep(DEADLINE)
    last = [prefix for prefix, path in reader.routes().items() if path[1] == first.asn][-50:]
    assert len(last) == 50
    with frozen_thread(kestrel.process.pid, "kernel"):
        first.withdraw(*last)
        wait_equal(lambda: kestrel.neighbor(first)["received"], len(table) - len(last))
        best.announce(*last)
        wait_equal(lambda: kestrel.neighbor(best)["received"], len(last))
        reader.bytes_per_second = None
        time.sleep(3)
    wait_equal(lambda: {reader.routes().get(prefix) for prefix in last}, {(64500, best.asn)})
    assert withdrawn_from(reader) == []
