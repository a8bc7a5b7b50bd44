"""Cuts the link to the better of two providers for a while, and follows real packets."""

import contextlib
import random
import socket
import time
from dataclasses import dataclass

from forwarding.testbed import Table, write_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.frr import Frr
from harness.probe import udp_socket
from harness.waiting import wait_equal

from .fiber import Fiber

PREFIX, TARGET = "192.0.2.0/24", ("192.0.2.1", 9)
NEIGHBORS = ["kestrel", "kestrel-without-bfd", "bird", "frr", "bird-with-bfd", "frr-with-bfd"]


@dataclass(frozen=True)
class Outcome:
    suspect: float  # seconds after the cut, by the router's own word
    out_of_use: float  # until a packet takes the backup
    back_in_use: float  # from its end until the last one does
    resets: int
    updates_sent_again: int


def originate(provider: Kestrel, routes: int) -> None:
    provider.settings["originate"] = [PREFIX]
    table = Table.of_size(routes).all()
    provider.settings["originate_file"] = str(write_prefixes(provider.host, table))


def start_primary(network: Network, router: Kestrel, make: str, routes: int,
                  path: tuple[float, float]) -> Fiber:
    if make.startswith("kestrel"):
        kestrel = Kestrel(network, 64501)
        fiber = Fiber(network, kestrel.host, *path)
        originate(kestrel, routes)
        kestrel.add_neighbor(router, "customer", **({} if make == "kestrel" else {"bfd": False}))
        router.add_neighbor(kestrel, "provider")
        kestrel.start()
        return fiber
    kind, option = (Bird, "bfd on;") if make.startswith("bird") else (Frr, "bfd")
    other = kind(network, 64501, options=option if make.endswith("bfd") else "")
    fiber = Fiber(network, other.host, *path)
    router.add_neighbor(other, "provider")
    other.start(router)
    other.announce(PREFIX)
    return fiber


def arrivals(sender: socket.socket, sink: socket.socket, seconds: float) -> list[float]:
    """Sends a packet every 2 ms, and returns when those that reached the sink were read."""
    times = []
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sender.sendto(b"", TARGET)
        time.sleep(0.002)
        with contextlib.suppress(BlockingIOError):
            while True:
                sink.recv(1, socket.MSG_DONTWAIT)
                times.append(time.monotonic())
    return times


def measure(make: str, routes: int, path: tuple[float, float], directions: set[str],
            seconds: float) -> Outcome:
    """`path` is the round trip and the loss. `routes` more come from each Kestrel provider."""
    with Network() as network:
        router = Kestrel(network, 64500)
        router.more_config = "[fib]"
        fiber = start_primary(network, router, make, routes, path)
        backup = Kestrel(network, 64502)  # its higher identifier loses the tie
        originate(backup, routes)
        backup.add_neighbor(router, "customer")
        router.add_neighbor(backup, "provider")
        backup.host.ip(f"route add local {PREFIX} dev lo")
        backup.start()
        router.start()
        wait_equal(lambda: len(router.query("show", "route", PREFIX)), 2)
        router.wait_settled()
        sender, sink = udp_socket(router.host, 0), udp_socket(backup.host, TARGET[1])
        time.sleep(3 + 3 * random.random())  # so that the cut falls anywhere between keepalives
        arrivals(sender, sink, 0.01)
        assert not arrivals(sender, sink, 0.05), "the primary is not in use"
        before = router.query("show", "neighbors")[0]

        cut_at, cut_ns = time.monotonic(), time.time_ns()
        fiber.cut = directions
        during = arrivals(sender, sink, seconds)
        healed_at = time.monotonic()
        fiber.cut = set()
        afterwards = arrivals(sender, sink, 6)

        after = router.query("show", "neighbors")[0]
        assert during, f"traffic did not move after {cut_ns / 1e9 % 60:.2f}:\n{router.log()}"
        assert afterwards[-1] < healed_at + 5.9, f"traffic did not move back:\n{router.log()}"
        return Outcome((after["last_suspect_ns"] - cut_ns) / 1e9,
                       during[0] - cut_at, afterwards[-1] - healed_at,
                       *(after[key] - before[key]
                         for key in ("established_count", "updates_received")))
