"""Promise 2 counts from a further path's own failure, though the row's best route still works."""

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

DEADLINE = 9 + 5


def test_a_silent_sources_path_goes_in_time(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    best, further = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    client = PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True)
    start_with(kestrel, best, further, client)
    best.announce(PREFIX, path=[64501])
    further.announce(PREFIX, path=[64502, 7])
    for speaker in best, further, client:
        end_table(speaker)
    wait_equal(lambda: len(client.routes()), 2)
    kestrel.wait_settled()

    with frozen_thread(kestrel.process.pid, "kernel"):
        best.withdraw(PREFIX)
        wait_equal(lambda: paths_at(client), {PREFIX: [(64502, 7)]})
        best.announce(PREFIX, path=[64501])
        wait_equal(kestrel.routes, {PREFIX: (64501,)})

        further.session.ended.set()  # no more keepalives

        wait_equal(lambda: (64502, 7) in paths_at(client).get(PREFIX, []), False, DEADLINE)
    wait_equal(lambda: paths_at(client), {PREFIX: [(64501,)]})
