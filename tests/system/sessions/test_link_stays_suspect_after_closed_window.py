"""A link is back soon after healing, also if the cut began behind a closed window."""

import os
import re
import signal
import time

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for


def run(network: Network, closes_window: bool) -> None:
    near = Kestrel(network, hold_time=180)
    feed = Speaker(network, 64501).attach(near, "provider")
    bird = Bird(network, 64502)
    near.add_neighbor(bird, "customer")
    table = tables.announcements(feed, range(200_000), per_set=5)
    start_with(near, feed)
    bird.start(near)
    near.wait_established(bird)
    time.sleep(2)  # BIRD has said all that it has to say
    pid = int(re.findall(r"pid=(\d+)", bird.host.run("ss", "-Htnp"))[0])

    if closes_window:
        os.kill(pid, signal.SIGSTOP)  # busy for 3 s
    feed.send(table)
    time.sleep(3)
    assert closes_window == ("persist" in near.host.run("ss", "-Htno", "dst", bird.address))
    with dropping(bird.host, ""), dropping(near.host, f"ip saddr {bird.address}"):
        os.kill(pid, signal.SIGCONT)
        time.sleep(12)
    began = time.monotonic()
    assert near.neighbor(bird)["suspect"]
    wait_for(lambda: not near.neighbor(bird)["suspect"], "the link")
    took = time.monotonic() - began
    print(f"back in use {took:.1f} s after the heal")
    near.assert_never_reset(bird)
    assert took < 3 + 12  # another make may back off for as long again as the cut lasted


def test_link_stays_suspect_after_closed_window(network: Network) -> None:
    run(network, closes_window=True)


def test_link_stays_suspect_after_closed_window_control(network: Network) -> None:
    run(network, closes_window=False)
