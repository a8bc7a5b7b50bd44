"""A wave crosses real daemons, whatever their roles and however their neighbors behave.

The simulator checks its order and its times. Here a scripted customer starts each wave, so that
none depends on how fast the host is.
"""

import contextlib
import signal
from collections.abc import Iterator

import pytest

from harness import catalogs, tables
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.metrics import fetch
from harness.network import Network
from harness.peers.bird import Bird
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

BUSY, DONE = 0, 6
OLD, NEW = range(3000), range(3000, 6000)
METRICS = '[metrics]\nlisten = "127.0.0.1:9179"\n'


def prefixes(indexes: range) -> set[str]:
    return {tables.prefix(index) for index in indexes}


def count(kestrel: Kestrel, metric: str) -> int:
    lines = fetch(kestrel.host, 9179)[1].splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"kestrel_{metric} "))


class Source(Speaker):
    def __init__(self, network: Network, asn: int) -> None:
        super().__init__(network, asn, extended_messages=True)
        self.capabilities += catalogs.CAPABILITY + catalogs.MARKERS

    def mark(self, stage: int) -> None:
        self.send(catalogs.message(catalogs.marker(stage)))

    def swap(self, old: range, new: range) -> None:
        self.send(tables.withdrawals(old) + tables.announcements(self, new, per_set=1))

    @contextlib.contextmanager
    def in_a_wave(self) -> Iterator[None]:
        self.mark(BUSY)
        yield
        self.mark(DONE)


class Line:
    """source - edge - middle - far - watcher. The middle router's role varies."""

    def __init__(self, network: Network, role: str = "provider") -> None:
        inside = role == "reflector"
        self.edge = Upgradable(network, 64501, hold_time=240)
        self.middle = Upgradable(network, 64501 if inside else 64502, hold_time=240)
        self.far = Upgradable(network, 64501 if inside else 64503, hold_time=240)
        self.kestrels = self.edge, self.middle, self.far
        seen_as, seeing = {"reflector": (None, None), "sibling": ("sibling", "sibling"),
                           "route server": ("route-server", "route-server-client")
                           }.get(role, ("provider", "customer"))
        for client in self.edge, self.far:
            client.add_neighbor(self.middle, seen_as)
            neighbor = self.middle.add_neighbor(client, seeing, passive=True)
            if inside:
                neighbor["reflector_client"] = True
        if role == "no catalogs":
            self.middle.settings["route_groups"] = False
        for kestrel in self.kestrels:
            kestrel.more_config = METRICS + ("[fib]\n" if role == "forwarder" else "")
        self.source = Source(network, 64510)
        self.source.attach(self.edge, "customer")
        self.watcher = Speaker(network, 64511).attach(self.far, "customer")

    def start(self) -> None:
        for kestrel in self.middle, self.edge, self.far:
            kestrel.start()
        self.source.connect(self.edge)
        self.watcher.connect(self.far)
        self.middle.wait_established(self.edge, self.far)
        with self.source.in_a_wave():
            self.source.swap(range(0), OLD)
        self.wait_delivered(OLD)

    def wait_delivered(self, indexes: range) -> None:
        wait_equal(lambda: set(self.watcher.routes()), prefixes(indexes))

    def assert_unharmed(self) -> None:
        for kestrel in self.kestrels:
            kestrel.wait_settled()
        self.edge.assert_never_reset(self.source)
        self.middle.assert_never_reset(self.edge, self.far)


@pytest.mark.parametrize("role", ["forwarder", "no catalogs", "sibling", "reflector",
                                  "route server"])
def test_a_wave_crosses_a_router(network: Network, role: str) -> None:
    line = Line(network, role)
    bird = Bird(network, 64512)
    line.edge.add_neighbor(bird, "provider", passive=True)
    line.start()
    bird.start(line.edge)
    wait_equal(lambda: set(bird.routes()), prefixes(OLD))

    with line.source.in_a_wave():
        line.source.swap(OLD, NEW)

    line.wait_delivered(NEW)
    wait_equal(lambda: set(bird.routes()), prefixes(NEW))
    if role == "forwarder":
        wait_equal(lambda: kernel_prefixes(line.middle.host), prefixes(NEW))
    assert count(line.edge, "waves_total") >= 2
    line.assert_unharmed()


def test_a_neighbor_that_is_never_done_or_does_not_read_stops_no_route(network: Network) -> None:
    line = Line(network)
    slow = Source(network, 64512)
    slow.receive_buffer = 4096
    slow.attach(line.middle, "customer", send_hold_time=600)
    line.start()
    slow.connect(line.middle)
    slow.reading.clear()

    slow.mark(BUSY)
    line.source.swap(OLD, NEW)

    line.wait_delivered(NEW)
    wait_for(lambda: count(line.middle, "wave_timeouts_total"), "the wait to be counted")
    slow.reading.set()
    wait_equal(lambda: set(slow.routes()), prefixes(NEW))
    line.assert_unharmed()


def test_a_daemon_that_is_paused_in_a_wave_stops_no_other_route(network: Network) -> None:
    line = Line(network)
    other = Source(network, 64512)
    other.attach(line.middle, "customer")
    line.start()
    other.connect(line.middle)
    line.middle.wait_settled()
    waves = count(line.middle, "waves_total")

    with line.source.in_a_wave():
        wait_for(lambda: count(line.middle, "waves_total") > waves, "the wave to spread")
        line.edge.process.send_signal(signal.SIGSTOP)
        # The source would not reply to names, so these are kept from it by its own AS.
        with other.in_a_wave():
            other.send(tables.announcements(other, NEW, per_set=1, version=line.source.asn))
        wait_for(lambda: set(line.watcher.routes()) >= prefixes(NEW), "the other's routes")
        line.edge.process.send_signal(signal.SIGCONT)

    line.wait_delivered(range(NEW.stop))
    line.assert_unharmed()


def test_every_daemon_is_upgraded_in_a_wave(network: Network) -> None:
    line = Line(network)
    line.start()

    with line.source.in_a_wave():
        line.source.swap(OLD, NEW)
        wait_equal(lambda: set(line.edge.routes()), prefixes(NEW))
        for kestrel in line.kestrels:
            kestrel.upgrade()

    line.wait_delivered(NEW)
    line.assert_unharmed()


def test_an_aggregate_leaves_only_after_its_specifics_have_passed_a_wave(network: Network) -> None:
    aggregate, condition, specifics = "1.0.0.0/8", "9.9.9.0/24", range(300)
    kestrel = Kestrel(network, 64500, hold_time=240)
    kestrel.more_config = (f'[[originate]]\nprefixes = ["{aggregate}"]\n'
                           f'while_learned = "{condition}"\nhide_specifics = true\n')
    busy = [Source(network, asn) for asn in (64520, 64521)]
    for source in busy:
        source.attach(kestrel, "customer")
    customer = Speaker(network, 64510).attach(kestrel, "customer")
    provider = Speaker(network, 64511).attach(kestrel, "provider")
    start_with(kestrel, *busy, customer, provider)
    customer.announce(condition)
    wait_equal(lambda: set(provider.routes()), {aggregate, condition})

    def has_left() -> bool:
        # Each passes for progress while the router waits for the other.
        for source in busy:
            source.send(tables.withdrawals(NEW[:80]))
        return aggregate not in provider.routes()

    for source in busy:
        source.mark(BUSY)
    busy[0].swap(range(0), specifics)
    wait_for(lambda: set(kestrel.routes()) >= prefixes(specifics), "the specifics")
    customer.withdraw(condition)
    wait_for(has_left, "the aggregate to leave")

    assert set(provider.routes()) >= prefixes(specifics)
