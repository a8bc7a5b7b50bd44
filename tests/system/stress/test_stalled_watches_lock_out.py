"""Stalled clients make way, also if they are watches of a router with little news."""

import signal
import time

from harness import tables
from harness.control import start_kestrelctl
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for


def run(network: Network, trickles: bool) -> None:
    kestrel = Kestrel(network)
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feeder)
    watches = [start_kestrelctl(kestrel, "watch") for _ in range(64)]
    for watch in watches:
        assert watch.stdout and b"Watching" in watch.stdout.readline()
        watch.send_signal(signal.SIGSTOP)  # Ctrl-Z
    for index in range(400 if trickles else 0):
        feeder.announce(tables.prefix(index))
        time.sleep(0.01)
    feeder.send(tables.announcements(feeder, range(1000, 50_000)))
    wait_for(lambda: kestrel.attempt("show", "summary").returncode == 0, "a watch to make way")


def test_stalled_watches_lock_out(network: Network) -> None:
    run(network, trickles=True)


def test_stalled_watches_lock_out_control(network: Network) -> None:
    run(network, trickles=False)
