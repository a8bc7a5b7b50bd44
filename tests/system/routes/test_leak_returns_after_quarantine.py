"""A closed leaker stays in quarantine if its range forgets it, or its table pauses (bug 429)."""

import time

import pytest

from harness import tables, wire
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

LIMIT = 1000


def leak(customer: Speaker, numbers: range) -> bytes:
    return b"".join(customer.announcement([tables.prefix(n)], [64501, 3356, 100_000 + n])
                    for n in numbers)


class Leak:
    """A customer has leaked once, and was closed for it."""

    def __init__(self, network: Network, in_range: bool, **keys: object) -> None:
        self.kestrel = Kestrel(network, hold_time=90)
        self.customer, self.other = Speaker(network, 64501), Speaker(network, 64501)
        self.provider = Speaker(network, 64502).attach(self.kestrel, "provider")
        where: dict[str, object] = ({"range": "10.0.0.0/24"} if in_range
                                    else {"address": self.customer.address, "passive": True})
        self.kestrel.neighbors.append(
            {**where, "asn": 64501, "relationship": "customer", "max_prefixes": LIMIT, **keys})
        start_with(self.kestrel, self.customer, self.provider)
        self.customer.send(leak(self.customer, range(LIMIT)))
        wait_equal(lambda: len(self.provider.routes()), LIMIT)
        self.pass_the_limit()

    def pass_the_limit(self) -> None:
        self.customer.send(leak(self.customer, range(LIMIT, LIMIT + 1)))
        assert self.customer.wait_notification() == wire.Notification(6, 1)
        wait_equal(self.provider.routes, {})

    def leaked_again(self, pause: float = 0) -> int:
        """The same table comes again, without a break unless `pause` follows its first routes."""
        seen = len(self.provider.session.updates)
        self.customer.connect(self.kestrel)
        for first in range(0, LIMIT, 100):
            self.customer.send(leak(self.customer, range(first, first + 100)))
            time.sleep(0.1 + (pause if first == 0 else 0))
        self.pass_the_limit()
        return sum(len(update.announced) for update in self.provider.session.updates[seen:])


@pytest.mark.parametrize("in_range", [True, False], ids=["range", "control"])
def test_after_max_prefixes_restart(network: Network, in_range: bool) -> None:
    case = Leak(network, in_range, max_prefixes_restart=120)
    time.sleep(120 + 15)
    assert case.leaked_again() == 0


@pytest.mark.parametrize("places", [1, 2], ids=["full", "control"])
def test_after_another_caller_took_its_place(network: Network, places: int) -> None:
    case = Leak(network, True, max_neighbors=places)
    case.other.connect(case.kestrel)
    case.kestrel.wait_established(case.other)
    case.other.disconnect()
    assert case.leaked_again() == 0


@pytest.mark.parametrize("pause", [5, 0], ids=["pause", "control"])
def test_with_a_pause_in_the_table(network: Network, pause: int) -> None:
    assert Leak(network, False).leaked_again(pause) == 0


def test_a_slow_leak(network: Network) -> None:
    case = Leak(network, False)
    case.customer.connect(case.kestrel)
    for first in range(0, 175, 5):
        case.customer.send(leak(case.customer, range(first, first + 5)))
        time.sleep(1)
    assert case.provider.routes() == {}


@known_bug("bug 429, if the leak begins as a mended table does")
@pytest.mark.parametrize("ends_early", [True, False], ids=["end-of-rib", "pause"])
def test_a_table_that_seems_whole(network: Network, ends_early: bool) -> None:
    case = Leak(network, False)
    case.customer.connect(case.kestrel)
    case.customer.announce("192.0.2.0/24")
    if ends_early:
        end_table(case.customer)
    case.provider.wait_route("192.0.2.0/24")  # promise 3
    case.customer.send(leak(case.customer, range(100)))
    wait_equal(lambda: case.kestrel.neighbor(case.customer)["received"], 101)
    accepted = case.kestrel.neighbor(case.customer)["accepted"]
    with symptom():
        assert accepted == 1
