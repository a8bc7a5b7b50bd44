"""A neighbor that gives a question no answer delays its backup no more than one of another make."""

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
WAIT = bytes([13]) + wire.u16(5000)
REPLIES = {"answers": catalogs.record(catalogs.ANSWER, 1, catalogs.ALL_ENTRIES), "waits": WAIT}


class AskedSession(Session):
    def __init__(self, connection: Connection, speaker: "Asked") -> None:
        self.reply = speaker.reply
        self.is_asked = threading.Event()
        super().__init__(connection, speaker)

    def _record(self, kind: int, body: bytes) -> None:
        super()._record(kind, body)
        if kind == catalogs.MESSAGE_TYPE and body[0] == catalogs.ASK:
            self.is_asked.set()
            if self.reply:
                self.connection.send(catalogs.message(self.reply))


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
        backup.send(catalogs.message(
            catalogs.head(backup.announcement(["0.0.0.0/0"], [64502, 64510])[wire.HEADER_SIZE:])
            + catalogs.record(catalogs.ANNOUNCE, 1, catalogs.ALL_ENTRIES)))
    watcher.wait_route(PREFIX)
    first.announce(PREFIX)
    wait_equal(watcher.routes, {PREFIX: (64500, 64501)})
    time.sleep(1)

    began = time.monotonic()
    first.withdraw(PREFIX)
    wait_equal(watcher.routes, {PREFIX: (64500, 64502, 64510)})
    took = time.monotonic() - began

    print(f"replaced after {took:.2f} s")
    assert backup.session.is_asked.is_set() == (conduct != "plain")
    return took


@pytest.mark.parametrize("conduct", [
    pytest.param("waits", marks=known_bug("bug 23, the rest")),
    pytest.param("is mute", marks=known_bug("bug 23, the rest")),
    pytest.param("answers", marks=pytest.mark.timed),
    pytest.param("plain", marks=pytest.mark.timed)])
def test_the_backups_source(network: Network, conduct: str) -> None:
    """The timer for a backup that came in an UPDATE is 0.1 s on an idle router."""
    with symptom():
        assert seconds_until_replaced(network, conduct) < 0.3
