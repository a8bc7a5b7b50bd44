"""Bug 867: after a crash, BIRD drops our routes if we are back before its BFD has noticed."""

import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.bird import Bird
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "30.0.0.0/24"


@pytest.mark.parametrize("seconds_away", [pytest.param(1, marks=known_race("bug 867")), 3])
def test_bird_keeps_our_routes(network: Network, seconds_away: int) -> None:
    kestrel = Kestrel(network, graceful_restart=True, originate=[PREFIX])
    kestrel.more_config = "[fib]\n"
    bird = Bird(network, 64501, options="graceful restart on; bfd on; bfd graceful;")
    bird.bfd_options = 'interface "*" { interval 500 ms; multiplier 3; };'
    kestrel.add_neighbor(bird, "provider")
    late = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, late)
    end_table(late)
    bird.start(kestrel)
    wait_equal(lambda: (set(bird.routes()), kestrel.neighbor(bird)["bfd"]), ({PREFIX}, "up"))
    time.sleep(2)  # for BFD to reach its pace

    # The crash comes at any point of BFD's interval, so try a few.
    for _ in range(3):
        kestrel.kill()
        time.sleep(seconds_away)
        kestrel.start()
        end = time.monotonic() + 4
        while time.monotonic() < end:
            routes = bird.routes()
            with symptom():
                assert PREFIX in routes
            time.sleep(0.1)
        late.connect(kestrel)
        end_table(late)
        wait_equal(lambda: kestrel.summary()["recovering"], False)
        wait_equal(lambda: kestrel.neighbor(bird)["bfd"], "up")
        time.sleep(2)
