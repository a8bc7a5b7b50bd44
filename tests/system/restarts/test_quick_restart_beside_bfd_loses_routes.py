"""Bug 867: after a crash, we are back before the neighbor's BFD has noticed."""

import time
from collections.abc import Callable

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.frr import Frr
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "30.0.0.0/24"


def bird_beside(network: Network, _: Kestrel) -> Bird:
    bird = Bird(network, 64501, options="graceful restart on; bfd on; bfd graceful;")
    bird.bfd_options = 'interface "*" { interval 500 ms; multiplier 3; };'
    return bird


def frr_beside(network: Network, kestrel: Kestrel) -> Frr:
    return Frr(network, 64501, options=f"bfd\n neighbor {kestrel.address} graceful-restart")


@pytest.mark.parametrize("make, seconds_away", [
    pytest.param(bird_beside, 1, marks=known_race("bug 867")), (bird_beside, 3),
    pytest.param(frr_beside, 0, marks=known_race("bug 867"))])
def test_the_neighbor_keeps_our_routes(
        network: Network, make: Callable[[Network, Kestrel], Bird | Frr],
        seconds_away: int) -> None:
    kestrel = Kestrel(network, graceful_restart=True, originate=[PREFIX])
    kestrel.more_config = "[fib]\n"
    other = make(network, kestrel)
    kestrel.add_neighbor(other, "provider")
    late = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, late)
    end_table(late)
    other.start(kestrel)
    wait_equal(lambda: (set(other.routes()), kestrel.neighbor(other)["bfd"]), ({PREFIX}, "up"))
    time.sleep(2)  # for BFD to reach its pace

    # The crash comes at any point of BFD's interval, so try a few.
    for _ in range(3):
        kestrel.kill()
        time.sleep(seconds_away)
        kestrel.start()
        end = time.monotonic() + 4
        while time.monotonic() < end:
            routes = other.routes()
            with symptom():
                assert PREFIX in routes
            time.sleep(0.1)
        late.connect(kestrel)
        end_table(late)
        wait_equal(lambda: kestrel.summary()["recovering"], False)
        wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
        time.sleep(2)
