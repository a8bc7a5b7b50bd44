"""A paused neighbor's resent bytes keep no route past the deadline, however many they are."""

import contextlib
import signal
import socket
import time

import pytest

from harness import tables
from harness.firewall import BFD, dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
DEADLINE = 14


class SlowLink:
    """feed - origin - router - watcher, where what the router is sent is slowed."""

    def __init__(self, network: Network, kbit: int, **keys: object) -> None:
        self.origin = Kestrel(network, 64501, originate=[PREFIX], route_groups=False)
        self.router = Kestrel(network, 64500)
        self.origin.add_neighbor(self.router, "provider", **keys)
        self.router.add_neighbor(self.origin, "customer", max_prefixes=100_000, **keys)
        self.feed = Speaker(network, 64503).attach(self.origin, "customer")
        self.watcher = Speaker(network, 64502).attach(self.router, "customer")
        network.switch.run(*f"tc qdisc add dev port2 root tbf rate {kbit}kbit burst 3k limit 200k"
                           .split())
        start_with(self.origin, self.feed)
        start_with(self.router, self.watcher)
        self.watcher.wait_route(PREFIX)
        if keys.get("bfd", True):
            wait_equal(lambda: self.router.neighbor(self.origin)["bfd"], "up")
        time.sleep(2)
        self.origin.ctl("announce", "203.0.113.0/24")  # restarts the hold timer

    def cut(self) -> contextlib.AbstractContextManager[None]:
        return dropping(self.router.host, f"ip saddr {self.origin.address}")

    def flood(self, changes: int) -> None:
        self.feed.send(tables.announcements(self.feed, range(changes)))
        time.sleep(0.15)

    def seconds_until_gone_for_good(self, changes: int, cut_for: float = 7) -> float:
        with self.cut() if cut_for else contextlib.nullcontext():
            self.flood(changes)
            began = self.pause()
            time.sleep(cut_for)
        return self.seconds_with_route(began)

    def pause(self) -> float:
        self.origin.process.send_signal(signal.SIGSTOP)
        return time.monotonic()

    def seconds_with_route(self, began: float) -> float:
        last = began
        while time.monotonic() < began + DEADLINE + 6:
            last = time.monotonic() if PREFIX in self.watcher.session.routes else last
            time.sleep(0.02)
        print(f"the neighbor last had the route after {last - began:.1f} s")
        return last - began


def test_a_backlog_takes_a_second_to_arrive(network: Network) -> None:
    assert SlowLink(network, 512).seconds_until_gone_for_good(changes=10_000) < DEADLINE


def test_a_backlog_is_still_arriving_at_the_deadline(network: Network) -> None:
    link = SlowLink(network, 64)
    assert link.seconds_until_gone_for_good(changes=10_000) < DEADLINE
    link.origin.process.send_signal(signal.SIGCONT)
    link.watcher.wait_route(PREFIX)


@pytest.mark.parametrize("kbit", [384, 512])
def test_a_cut_in_the_middle_of_a_backlog(network: Network, kbit: int) -> None:
    link = SlowLink(network, kbit)
    link.flood(30_000)
    time.sleep(0.15)
    began = link.pause()
    time.sleep(0.5)
    with link.cut():
        time.sleep(6)
    assert link.seconds_with_route(began) < DEADLINE


@pytest.mark.timed  # BFD waits in the same queue, which leaves half a second to spare
def test_a_backlog_without_a_cut(network: Network) -> None:
    assert SlowLink(network, 96).seconds_until_gone_for_good(10_000, cut_for=0) < DEADLINE


def test_a_backlog_without_bfd(network: Network) -> None:
    assert SlowLink(network, 1024, bfd=False).seconds_until_gone_for_good(10_000) < DEADLINE


@known_bug("bug 10, with nothing but the backlog to go by")
@pytest.mark.parametrize("keys, cut_for", [({}, 0), ({"bfd": False}, 7)], ids=["no cut", "no BFD"])
def test_a_backlog_that_outlasts_the_deadline(network: Network, keys: dict[str, bool],
                                              cut_for: float) -> None:
    link = SlowLink(network, 48, **keys)
    with symptom():
        assert link.seconds_until_gone_for_good(10_000, cut_for) < DEADLINE


@pytest.mark.parametrize("kbit", [
    pytest.param(48, marks=known_bug("bug 10, with nothing but the backlog to go by")),
    pytest.param(256, marks=known_race("bug 10, by as little as 0.3 s"))])
def test_a_pause_in_the_middle_of_a_long_transfer(network: Network, kbit: int) -> None:
    link = SlowLink(network, kbit)
    link.flood(60_000)
    time.sleep(4)
    with symptom():
        assert link.seconds_with_route(link.pause()) < DEADLINE


@known_race("bug 10, if the neighbor is of another make")
def test_a_backlog_that_is_not_a_kestrels(network: Network) -> None:
    router = Kestrel(network, 64500)
    origin = Speaker(network, 64501).attach(router, "customer", max_prefixes=100_000)
    watcher = Speaker(network, 64502).attach(router, "customer")
    network.switch.run(*"tc qdisc add dev port1 root tbf rate 48kbit burst 3k limit 200k".split())
    start_with(router, origin, watcher)
    origin.announce(PREFIX)
    watcher.wait_route(PREFIX)

    origin.session.connection.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
    origin.session.ended.set()  # it sends no more keepalives
    origin.send(tables.announcements(origin, range(10_000)))
    time.sleep(DEADLINE)
    with symptom():
        assert PREFIX not in watcher.routes()


def test_bfd_that_is_too_slow_to_notice_the_cut(network: Network) -> None:
    link = SlowLink(network, 512, bfd_interval_ms=2000, bfd_multiplier=20)
    assert link.seconds_until_gone_for_good(changes=10) < DEADLINE


def test_control(network: Network) -> None:
    assert SlowLink(network, 512).seconds_until_gone_for_good(changes=10) < DEADLINE


@pytest.mark.parametrize("fault", ["cut", "filter"])
def test_a_live_neighbor_that_sends_its_table_keeps_its_routes(network: Network,
                                                               fault: str) -> None:
    link = SlowLink(network, 64)
    with contextlib.ExitStack() as faults:
        if fault == "filter":
            faults.enter_context(dropping(link.router.host, BFD))
        with link.cut() if fault == "cut" else contextlib.nullcontext():
            link.flood(30_000)
            time.sleep(2)
        time.sleep(5)
        link.watcher.wait_route(PREFIX)
        seen = len(link.watcher.session.updates)
        time.sleep(9)
    assert not [update for update in link.watcher.session.updates[seen:] if update.withdrawn]
    link.router.assert_never_reset(link.origin)
