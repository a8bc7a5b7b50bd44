"""Behind a stalled kernel, a client keeps a working path that left with a lowered LOCAL_PREF.

A reflector has two providers with equal routes, and an ADD-PATH client. The first withdraws.
In the control the spare is longer, so it is not lowered.
"""

import time

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal


def stall(network: Network, tail: tuple[int, ...]) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    first, spare = (Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(2))
    client = PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True)
    customer = Speaker(network, 64510).attach(kestrel, "customer")
    start_with(kestrel, first, spare, client, customer)
    first.announce(PREFIX, path=(first.asn, 6, 7))
    spare.announce(PREFIX, path=(spare.asn, *tail))
    for speaker in first, spare, client, customer:
        end_table(speaker)
    wait_equal(lambda: (len(client.routes()), len(customer.routes())), (2, 1))
    kestrel.wait_settled()
    with frozen_thread(kestrel.process.pid, "kernel"):
        first.withdraw(PREFIX)
        time.sleep(15)
        held = paths_at(client)
    assert PREFIX in held


def test_lowered_spare_counts_as_dead(network: Network) -> None:
    stall(network, (6, 7))


def test_lowered_spare_counts_as_dead_control(network: Network) -> None:
    stall(network, (5, 6, 7))
