"""The scripted neighbors: they make offers, call again when closed, and record what arrives."""

import contextlib
import threading
import time
from typing import NamedTuple

from harness import add_path, flowspec, wire
from harness.flowspec import FlowSession, FlowSpeaker
from harness.network import Network
from harness.router import Router
from harness.speaker import Connection

from .design import Block, Node
from .rules import Route

ROUTE_TARGET = b"\0\2"
READERS_PAUSE = 1.0  # seconds for which a reader may wait for the other threads


class Seen(NamedTuple):
    """What a neighbor can tell of a route."""

    path: tuple[int, ...]
    communities: frozenset[str]
    origin: int
    med: int | None

    @staticmethod
    def of(route: Route, tail: tuple[int, ...] = ()) -> "Seen":
        return Seen(route.path + tail, route.communities, route.origin, route.med)


class Event(NamedTuple):
    time: float
    burst: float  # when the reader last had nothing to read, since it may be seconds behind
    name: str  # a prefix, with any path identifier. A FlowSpec rule is named by its destination
    route: Seen | None


def _seen(attributes: dict[int, wire.Attribute]) -> Seen:
    def pieces(kind: int, size: int) -> list[bytes]:
        value = attributes[kind].value if kind in attributes else b""
        return [value[at:at + size] for at in range(0, len(value), size)]

    words = [f"{wire.number(one[:2])}:{wire.number(one[2:])}"
             for one in pieces(wire.COMMUNITIES, 4)]
    words += [f"rt:{wire.number(one[2:4])}:{wire.number(one[4:])}"
              for one in pieces(wire.EXTENDED_COMMUNITIES, 8) if one.startswith(ROUTE_TARGET)]
    return Seen(wire.parse_path(attributes[wire.AS_PATH].value), frozenset(words),
                attributes[wire.ORIGIN].value[0], next(map(wire.number, pieces(wire.MED, 4)), None))


def _attributes(route: Route) -> dict[int, bytes]:
    words = [word.split(":") for word in sorted(route.communities)]
    values = {
        wire.COMMUNITIES: b"".join(wire.u16(*map(int, word)) for word in words if len(word) == 2),
        wire.EXTENDED_COMMUNITIES: b"".join(
            ROUTE_TARGET + wire.u16(int(word[1])) + wire.u32(int(word[2]))
            for word in words if len(word) == 3),
        wire.MED: wire.u32(route.med) if route.med else b""}
    return {kind: value for kind, value in values.items() if value}


class RecordedSession(FlowSession):
    def __init__(self, connection: Connection, script: "Script") -> None:
        self._script = script
        self._rules_before: dict[bytes, dict[int, wire.Attribute]] = {}
        super().__init__(connection, script)

    def _record(self, kind: int, body: bytes) -> None:
        super()._record(kind, body)
        while self.updates:
            update = self.updates.pop()
            for name in update.withdrawn:
                self._script.note(name, None)
            for name, route in update.announced.items():
                self._script.note(name, _seen(route.attributes))
        for rule in self.rules.keys() | self._rules_before.keys() if self.rule_messages else ():
            if (attributes := self.rules.get(rule)) != self._rules_before.get(rule):
                self._script.note(f"{wire.unpacked(rule[2:6])}/32",
                                  _seen(attributes) if attributes else None)
        self._rules_before, self.rule_messages = self.rules.copy(), 0


class Script(FlowSpeaker):
    def __init__(self, network: Network, node: Node) -> None:
        super().__init__(network, node.asn)
        self.node = node
        [self.end] = node.ends.values()
        if self.end.add_path:
            self.capabilities += add_path.capability(add_path.RECEIVE)
            self.afis_with_ids = list(wire.AFI.values())
        self.held: dict[str, Seen] = {}
        self.events: list[Event] = []
        self.is_wanted = threading.Event()
        self.is_wanted.set()
        self._offered = set(node.offers)
        self._offering = threading.Lock()

    def establish(self, connection: Connection) -> None:
        connection.send(wire.message(wire.KEEPALIVE))
        self.session = RecordedSession(connection, self)

    def note(self, name: str, route: Seen | None) -> None:
        now = time.monotonic()
        is_behind = self.events and now - self.events[-1].time < READERS_PAUSE
        self.events.append(Event(now, self.events[-1].burst if is_behind else now, name, route))
        if route:
            self.held[name] = route
        else:
            self.held.pop(name, None)

    def keep_calling(self, router: Router, finished: threading.Event) -> None:
        while not finished.wait(0.5):
            if not self.is_wanted.is_set():
                continue
            try:
                with self._offering:
                    self.connect(router)
                    self._send(b"".join(map(self._announcement_of, self._offered)) + wire.update())
            except (OSError, AssertionError):
                continue
            while not self.session.ended.wait(0.1) and self.is_wanted.is_set():
                if finished.is_set():
                    return
            self.disconnect()
            time.sleep(0.2)  # for the reader's last message
            for name in list(self.held):
                self.note(name, None)

    def set_offered(self, block: Block, offered: bool) -> None:
        with self._offering:
            (self._offered.add if offered else self._offered.discard)(block)
            self._send(self._announcement_of(block) if offered else self._withdrawal_of(block))

    def _send(self, data: bytes) -> None:
        with contextlib.suppress(OSError):  # the next session is told
            self.send(data)

    def _announcement_of(self, block: Block) -> bytes:
        if block.covers:
            return self.offer(flowspec.framed(flowspec.towards(block.prefixes[0])))
        more = _attributes(self.node.offers[block])
        return b"".join(self.announcement([prefix], (self.asn, *block.tail(index)), more)
                        for index, prefix in enumerate(block.prefixes))

    def _withdrawal_of(self, block: Block) -> bytes:
        if block.covers:
            return wire.update(wire.attribute(
                wire.MP_UNREACH, wire.u16(wire.AFI[4]) + bytes([flowspec.SAFI])
                + flowspec.framed(flowspec.towards(block.prefixes[0]))))
        return b"".join(wire.withdrawal(block.prefixes[at:at + 800])
                        for at in range(0, len(block.prefixes), 800))
