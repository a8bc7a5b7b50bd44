"""A cut of under a third of the hold time ends no session, also if it is our own lost route."""

import time

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.speaker import Speaker, start_with

CUT = 9


def run(network: Network, hold_time: int, routes: int) -> None:
    kestrel, bird = Kestrel(network, hold_time=hold_time), Bird(network, 64502)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.add_neighbor(bird, "customer")
    news = tables.announcements(feed, range(routes), per_set=5)
    start_with(kestrel, feed)
    bird.start(kestrel)
    kestrel.wait_established(bird)
    time.sleep(1)

    kestrel.host.ip(f"route add unreachable {bird.address}")  # as when the IGP loses a loopback
    feed.send(news)
    time.sleep(CUT)
    kestrel.host.ip(f"route del unreachable {bird.address}")
    healed = time.monotonic()
    while kestrel.neighbor(bird)["suspect"] and time.monotonic() < healed + hold_time:
        time.sleep(0.2)
    took = time.monotonic() - healed
    print(f"suspect for {took:.1f} s after the heal; {kestrel.neighbor(bird)['last_error']!r}")
    kestrel.assert_never_reset(bird)
    assert took < 4


def test_lost_route_ends_session_later(network: Network) -> None:
    run(network, 90, routes=10_000)


def test_lost_route_ends_session_later_control(network: Network) -> None:
    run(network, 90, routes=100)
