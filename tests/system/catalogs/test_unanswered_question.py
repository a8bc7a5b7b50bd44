"""A neighbor that gives a question no answer delays its backup only for a bounded time."""

import contextlib
import threading
import time

import pytest

from harness import catalogs, wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Connection, Session, Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
LISTED = b"\1" + wire.u16(1) + bytes(8) + wire.nlri([PREFIX])
PATH_NUMBER = 7
REPLIES = {"answers": catalogs.record(catalogs.ANSWER, PATH_NUMBER),
           "answers for another path": catalogs.record(catalogs.ANSWER, PATH_NUMBER + 1),
           "waits": catalogs.record(catalogs.WAIT, PATH_NUMBER)}


class AskedSession(Session):
    def __init__(self, connection: Connection, speaker: "Asked") -> None:
        self.reply = speaker.reply
        self.is_asked = threading.Event()
        super().__init__(connection, speaker)

    def _record(self, kind: int, body: bytes) -> None:
        super()._record(kind, body)
        if kind == catalogs.MESSAGE_TYPE and body == catalogs.record(catalogs.ASK, PATH_NUMBER):
            self.is_asked.set()
            if self.reply:
                threading.Thread(target=self._repeat, args=[self.reply], daemon=True).start()

    def _repeat(self, reply: bytes) -> None:
        with contextlib.suppress(OSError):
            while not self.ended.is_set():
                self.connection.send(catalogs.message(reply))
                self.ended.wait(0.1)


class Asked(Speaker):
    session: AskedSession

    def __init__(self, network: Network, reply: bytes | None) -> None:
        super().__init__(network, 64502, extended_messages=True)
        self.capabilities += catalogs.CAPABILITY
        self.reply = reply

    def establish(self, connection: Connection) -> None:
        connection.send(wire.message(wire.KEEPALIVE))
        self.session = AskedSession(connection, self)


def seconds_until_replaced(network: Network, conduct: str) -> float:
    kestrel = Kestrel(network)
    first = Speaker(network, 64501).attach(kestrel, "peer")
    backup = Asked(network, REPLIES.get(conduct))
    backup.attach(kestrel, "provider")
    watcher = Speaker(network, 64503).attach(kestrel, "customer")
    start_with(kestrel, first, backup, watcher)
    if conduct == "plain":
        backup.announce(PREFIX, path=[64502, 64510])
    else:
        backup.send(catalogs.message(catalogs.name(1, LISTED) + catalogs.body(1, LISTED)))
        specimen = backup.announcement(["0.0.0.0/0"], [64502, 64510])[wire.HEADER_SIZE:]
        backup.send(catalogs.message(catalogs.path(specimen, PATH_NUMBER)
                                     + catalogs.announce(1, path_number=PATH_NUMBER)))
    watcher.wait_route(PREFIX)
    first.announce(PREFIX)
    wait_equal(watcher.routes, {PREFIX: (64500, 64501)})
    time.sleep(1)

    began = time.monotonic()
    first.withdraw(PREFIX)
    wait_equal(watcher.routes, {PREFIX: (64500, 64502, 64510)})
    took = time.monotonic() - began

    print(f"replaced after {took:.2f} s")
    assert not any(update.withdrawn for update in watcher.session.updates)
    assert backup.session.is_asked.is_set() == (conduct != "plain")
    return took


@pytest.mark.parametrize("conduct", ["is mute", "answers for another path"])
def test_an_unconfirmed_backup_waits_but_not_for_the_deadline(network: Network,
                                                              conduct: str) -> None:
    assert 1 < seconds_until_replaced(network, conduct) < 9


def test_a_source_that_only_says_wait_gains_time_up_to_a_limit(network: Network) -> None:
    assert 2 < seconds_until_replaced(network, "waits") < 14


@known_bug("bug 23, the rest")
@pytest.mark.parametrize("conduct", ["waits", "is mute"])
def test_it_delays_the_backup_no_more_than_standard_bgp(network: Network, conduct: str) -> None:
    seconds = seconds_until_replaced(network, conduct)
    with symptom():
        assert seconds < 0.3


@pytest.mark.timed
@pytest.mark.parametrize("conduct, limit", [
    ("is mute", 2), ("waits", 10), ("answers", 0.3), ("plain", 0.3)])
def test_the_backups_source(network: Network, conduct: str, limit: float) -> None:
    """The timer for a backup that came in an UPDATE is 0.1 s."""
    assert seconds_until_replaced(network, conduct) < limit
