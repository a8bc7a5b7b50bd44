"""A scripted BGP speaker, for saying what no real daemon would and seeing every byte."""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Mapping, Sequence

from . import wire
from .kestrel import Kestrel
from .network import Command, Host, Network
from .router import AsPath, Router, ip_version
from .waiting import PATIENCE, wait_for

BGP_PORT = 179
CATCH_UP = 0.05  # the most seconds that a slow reader makes up for


class Connection:
    """One TCP connection, driven step by step by the test."""

    def __init__(self, tcp: socket.socket, host: Host) -> None:
        tcp.settimeout(PATIENCE)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.tcp = tcp
        self._input = tcp.makefile("rb")
        self._sending = threading.Lock()
        host.cleanup.callback(self.close)

    def send(self, data: bytes) -> None:
        with self._sending:
            self.tcp.sendall(data)

    def receive(self, largest: int = 4096) -> tuple[int, bytes] | None:
        """The next message's type and body, or None once the connection has ended."""
        try:
            header = self._input.read(wire.HEADER_SIZE)
            if len(header) < wire.HEADER_SIZE:
                return None
            size = wire.number(header[16:18])
            assert header[:16] == wire.MARKER and wire.HEADER_SIZE <= size <= largest, header.hex()
            body = self._input.read(size - wire.HEADER_SIZE)
        except ConnectionError:
            return None
        return (header[18], body) if wire.HEADER_SIZE + len(body) == size else None

    def expect(self, kind: int) -> bytes:
        received = self.receive()
        assert received and received[0] == kind, f"expected type {kind}, got {received}"
        return received[1]

    def ending(self) -> wire.Notification | None:
        """Reads to the end, and returns the NOTIFICATION if there was one."""
        notification = None
        while received := self.receive():
            if received[0] == wire.NOTIFICATION:
                notification = wire.Notification(*received[1][:2])
        return notification

    def reset(self) -> None:
        """Closes with a TCP reset, and no FIN."""
        self.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._input.close()
        self.tcp.close()

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self.tcp.shutdown(socket.SHUT_RDWR)
        self._input.close()
        self.tcp.close()


class Session:
    """An established connection. Threads send its keepalives and record what arrives."""

    def __init__(self, connection: Connection, speaker: "Speaker") -> None:
        self.connection = connection
        self.routes: dict[str, wire.Route] = {}
        self.updates: list[wire.Update] = []  # all that arrived, in order
        self.keepalives = 0  # that arrived
        self.notification: wire.Notification | None = None
        self.notification_data = b""
        self.ended = threading.Event()
        self._speaker = speaker
        for job in (self._read, self._keep_alive):
            threading.Thread(target=job, daemon=True).start()

    def _keep_alive(self) -> None:
        with contextlib.suppress(OSError):
            last = time.monotonic()
            while not self.ended.wait(0.5):
                if (silence := time.monotonic() - last) > 2:
                    print(f"the test kept {self._speaker.address} silent for {silence:.1f} s")
                last = time.monotonic()
                self.connection.send(wire.message(wire.KEEPALIVE))
        self.ended.set()

    def _read(self) -> None:
        due = 0.0
        try:
            while self._speaker.reading.wait() and (
                    received := self.connection.receive(self._speaker.largest_message)):
                self._record(*received)
                if rate := self._speaker.bytes_per_second:
                    # By the clock, since a busy host lengthens every sleep.
                    now = time.monotonic()
                    due = max(due, now - CATCH_UP) + (wire.HEADER_SIZE + len(received[1])) / rate
                    time.sleep(max(due - now, 0))
        except (AssertionError, LookupError) as fault:
            self._speaker.faults.append(fault)
        except (OSError, ValueError):
            pass  # the test closed the connection
        finally:
            self.ended.set()

    def _record(self, kind: int, body: bytes) -> None:
        if kind == wire.NOTIFICATION:
            self.notification_data = body[2:]
            self.notification = wire.Notification(*body[:2])
        elif kind == wire.KEEPALIVE:
            self.keepalives += 1
        elif kind == wire.UPDATE:
            update = wire.parse_update(body, self._speaker.four_byte, self._speaker.afis_with_ids)
            for prefix in update.withdrawn:
                self.routes.pop(prefix, None)
            self.routes.update(update.announced)
            self.updates.append(update)


class Speaker(Router):
    """A test fails if the daemon sends this speaker anything malformed."""

    session: Session

    def __init__(self, network: Network, asn: int, *, four_byte: bool = True,
                 extended_messages: bool = False, hold_time: int = 90) -> None:
        super().__init__(network, asn)
        self.four_byte = four_byte
        self.hold_time = hold_time
        self.largest_message = 65535 if extended_messages else 4096
        self.capabilities = b"".join([
            *(wire.capability(wire.MULTIPROTOCOL, wire.u16(afi, 1)) for afi in wire.AFI.values()),
            wire.capability(wire.REFRESH),
            wire.capability(wire.FOUR_BYTE_AS, wire.u32(asn)) if four_byte else b"",
            wire.capability(wire.EXTENDED_MESSAGE) if extended_messages else b""])
        self.afis_with_ids: Sequence[int] = ()  # in which it expects path identifiers
        self.internal = False
        self.receive_buffer: int | None = None
        self.bytes_per_second: int | None = None  # how fast it reads
        self.reading = threading.Event()
        self.reading.set()
        self.faults: list[Exception] = []
        self.host.cleanup.callback(self._finish)

    def _finish(self) -> None:
        self.reading.set()
        assert not self.faults

    def attach(self, kestrel: Kestrel, relationship: str | None, **keys: object) -> "Speaker":
        """Becomes a neighbor for which `kestrel` waits."""
        kestrel.add_neighbor(self, relationship, passive=True, **keys)
        return self

    def dial(self, target: Router) -> Connection:
        with self.host.entered():
            tcp = socket.socket()
        if self.receive_buffer:
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self.receive_buffer)
        connection = Connection(tcp, self.host)
        tcp.connect((target.host.ipv4, BGP_PORT))
        return connection

    def listen(self) -> socket.socket:
        with self.host.entered():
            listener = socket.create_server((self.address, BGP_PORT))
        listener.settimeout(PATIENCE)
        return self.host.cleanup.enter_context(listener)

    def open_message(self) -> bytes:
        return wire.open_message(self.asn, self.hold_time, self.id, self.capabilities)

    def dial_until_greeted(self, target: Router) -> Connection:
        """Gets as far as the target's OPEN. An idle router may refuse at first."""
        def attempt() -> Connection | None:
            connection = self.dial(target)
            received = connection.receive()
            if received and received[0] == wire.OPEN:
                return connection
            connection.close()
            return None
        return wait_for(attempt, f"{target.address} to send an OPEN")

    def connect(self, target: Router) -> None:
        self.internal = target.asn == self.asn
        connection = self.dial_until_greeted(target)
        connection.send(self.open_message())
        connection.expect(wire.KEEPALIVE)
        self.establish(connection)

    def establish(self, connection: Connection) -> None:
        """Takes over a connection on which the OPENs have been exchanged."""
        connection.send(wire.message(wire.KEEPALIVE))
        self.session = Session(connection, self)

    def disconnect(self) -> None:
        self.session.connection.close()

    def send(self, data: bytes) -> None:
        self.session.connection.send(data)

    def attributes(self, path: Sequence[int] | None = None) -> dict[int, bytes]:
        """The values of the mandatory attributes of an IPv4 route."""
        if path is None:
            path = () if self.internal else (self.asn,)
        return {wire.ORIGIN: b"\0", wire.AS_PATH: wire.segments(path, self.four_byte),
                wire.NEXT_HOP: wire.packed(self.host.ipv4),
                **({wire.LOCAL_PREF: wire.u32(100)} if self.internal else {})}

    def announcement(self, prefixes: Sequence[str], path: Sequence[int] | None = None,
                     more: Mapping[int, bytes] | None = None) -> bytes:
        """One UPDATE, for prefixes of one family."""
        values = {**self.attributes(path), **(more or {})}
        announced = wire.nlri(prefixes)
        if ip_version(prefixes[0]) == 6:
            del values[wire.NEXT_HOP]
            values[wire.MP_REACH] = wire.mp_reach(6, wire.packed(self.host.ipv6), announced)
            announced = b""
        return wire.update(b"".join(wire.attribute(*item) for item in values.items()), announced)

    def announce(self, *prefixes: str, path: Sequence[int] | None = None,
                 more: Mapping[int, bytes] | None = None) -> None:
        self.send(self.announcement(prefixes, path, more))

    def withdraw(self, *prefixes: str) -> None:
        self.send(wire.withdrawal(prefixes))

    def routes(self) -> dict[str, AsPath]:
        return {prefix: route.path for prefix, route in self.session.routes.copy().items()}

    def most_held(self) -> int:
        """The most prefixes that it has held at once in this session."""
        held: set[str] = set()
        most = 0
        for update in self.session.updates:
            held.difference_update(update.withdrawn)
            held.update(update.announced)
            most = max(most, len(held))
        return most

    def wait_route(self, prefix: str) -> wire.Route:
        return wait_for(lambda: self.session.routes.get(prefix), f"{prefix} at {self.address}")

    def wait_withdrawn(self, prefix: str) -> None:
        wait_for(lambda: prefix not in self.session.routes, f"{prefix} to leave {self.address}")

    def wait_notification(self) -> wire.Notification:
        return wait_for(lambda: self.session.notification, f"a NOTIFICATION at {self.address}")


def start_with(kestrel: Kestrel, *speakers: Speaker, wrapper: Command = ()) -> None:
    """Starts the daemon, and brings up the sessions of speakers that are attached to it."""
    kestrel.start(wrapper)
    for speaker in speakers:
        speaker.connect(kestrel)
    kestrel.wait_established(*speakers)
