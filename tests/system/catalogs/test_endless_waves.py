"""Neighbors that keep a wave going together hold up no route for ever, and no drain."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Iterator

import pytest

from harness import catalogs, tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

BUSY, DONE = (catalogs.message(catalogs.marker(stage)) for stage in (0, 6))
INDEXES = range(300)
PREFIXES = {tables.prefix(index) for index in INDEXES}
NO_NEWS = tables.withdrawals(range(1000, 1100))


class Hub:
    """A router with a provider, a quiet customer, and customers that make waves."""

    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network, hold_time=240)
        self.restless = [Speaker(network, 64520 + index, extended_messages=True)
                         for index in range(6)]
        for customer in self.restless:
            customer.capabilities += catalogs.CAPABILITY + catalogs.MARKERS
            customer.attach(self.kestrel, "customer")
        self.quiet = Speaker(network, 64510, extended_messages=True)
        self.quiet.capabilities += catalogs.CAPABILITY + catalogs.MARKERS
        self.quiet.attach(self.kestrel, "customer")
        self.provider = Speaker(network, 64511).attach(self.kestrel, "provider", name="carrier")
        start_with(self.kestrel, *self.restless, self.quiet, self.provider)

    def deliver(self) -> None:
        self.quiet.send(BUSY + tables.announcements(self.quiet, INDEXES, per_set=1) + DONE)
        wait_equal(lambda: set(self.provider.routes()), PREFIXES)

    def send_together(self, _step: int) -> None:
        for customer in self.restless[:2]:
            customer.send(BUSY + NO_NEWS)

    def take_turns(self, step: int) -> None:
        turn = step // 3
        self.restless[turn % len(self.restless)].send(BUSY)
        self.restless[(turn - 1) % len(self.restless)].send(DONE)


@contextlib.contextmanager
def repeating(act: Callable[[int], None]) -> Iterator[None]:
    ended = threading.Event()

    def repeat() -> None:
        with contextlib.suppress(OSError):  # the daemon has stopped
            for step in itertools.takewhile(lambda _: not ended.wait(0.2), itertools.count(1)):
                act(step)

    act(0)
    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


@pytest.mark.parametrize("conduct", [Hub.send_together, Hub.take_turns])
def test_another_waves_routes_go_out(network: Network, conduct: Callable[[Hub, int], None]) -> None:
    hub = Hub(network)

    with repeating(lambda step: conduct(hub, step)):
        hub.deliver()


@pytest.mark.parametrize("how", ["drain", "stop"])
def test_routes_are_tagged_before_their_session_closes(network: Network, how: str) -> None:
    hub = Hub(network)
    hub.deliver()

    with repeating(hub.send_together):
        if how == "drain":
            hub.kestrel.ctl("drain", "carrier", "--wait", "2")
        else:
            hub.kestrel.stop()
        hub.provider.wait_notification()

    assert {prefix for update in hub.provider.session.updates
            for prefix, route in update.announced.items()
            if route.value(wire.COMMUNITIES) == wire.u16(65535, 0)} == PREFIXES
