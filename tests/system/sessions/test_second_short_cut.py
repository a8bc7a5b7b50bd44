"""Two cuts of half a second, a minute apart, end no session.

Run it on Debian 12's own kernel (Linux 6.1). `ON_AN_OLD_KERNEL` does not imitate this fault,
so the last test looks for its cause, on any kernel.
"""

import itertools
import threading
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Command, Network
from harness.old_kernel import ON_AN_OLD_KERNEL
from harness.peers.bird import Bird
from harness.sockets import user_timeouts
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for


def churn(feed: Speaker, ended: threading.Event) -> None:
    for origin in itertools.count(1):
        if ended.wait(0.02):
            return
        feed.announce("192.0.2.0/24", path=[feed.asn, origin])


def lose_the_route(kestrel: Kestrel, bird: Bird) -> None:
    """As while an IGP converges."""
    route = f"unreachable {bird.address}/32"
    kestrel.host.run("sh", "-c", f"ip route add {route}; sleep 0.5; ip route delete {route}")


def run(network: Network, first_cut: bool) -> None:
    # A keepalive that arrives within a cut can hide the fault, so they are spaced out. The send
    # hold time is 60 s, as with the default hold time.
    kestrel, bird = Kestrel(network, hold_time=45), Bird(network, 64501)
    feed = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.add_neighbor(bird, "customer")
    bird.start(kestrel)
    start_with(kestrel, feed)
    kestrel.wait_established(bird)
    ended = threading.Event()
    churning = threading.Thread(target=churn, args=(feed, ended))
    churning.start()
    network.callback(churning.join)
    network.callback(ended.set)
    time.sleep(2)
    if first_cut:
        lose_the_route(kestrel, bird)
    time.sleep(62)
    kestrel.assert_never_reset(bird)

    lose_the_route(kestrel, bird)

    time.sleep(4)
    kestrel.assert_never_reset(bird)


def test_second_short_cut(network: Network) -> None:
    run(network, first_cut=True)


def test_second_short_cut_control(network: Network) -> None:
    run(network, first_cut=False)


@pytest.mark.parametrize("kernel", [[], ON_AN_OLD_KERNEL], ids=["new", "old"])
def test_linux_gets_no_timeout_to_count_from_a_first_stall(network: Network,
                                                           kernel: Command) -> None:
    kestrel = Kestrel(network, hold_time=45)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    stalled = Speaker(network, 64502).attach(kestrel, "customer")
    stalled.receive_buffer = 8192
    kestrel.start(kernel)
    for speaker in (feed, stalled):
        speaker.connect(kestrel)
    kestrel.wait_established(feed, stalled)
    stalled.reading.clear()
    feed.send(tables.announcements(feed, range(20_000)))
    wait_for(lambda: "persist" in kestrel.host.run("ss", "-Htno"), "the window to close")
    for _ in range(6):
        assert user_timeouts(kestrel) == [0, 0]
        time.sleep(0.5)
