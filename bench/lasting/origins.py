"""What each member originates, and an hour's changes to it."""

import random
import socket
import threading
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from harness import wire

CUSTOMER_ASN = 4199999999
HOT_SHARE = 0.004  # of the table. It gets four in five flaps and changes of communities
Change = tuple[str, str | None]  # a prefix and its communities, or None for a withdrawal


class Customer:
    """A speaker of standard BGP behind one router. Its routes' paths follow from their labels."""

    def __init__(self, address: str, router: tuple[str, int]) -> None:
        self.address = address
        self.tcp = socket.create_connection(router, source_address=(address, 0))
        capabilities = wire.capability(1, wire.u16(1, 1)) + wire.capability(
            65, wire.u32(CUSTOMER_ASN))
        self.tcp.sendall(wire.open_message(23456, 0, address, capabilities)
                         + wire.message(wire.KEEPALIVE))
        threading.Thread(target=self._discard_input, daemon=True).start()

    def _discard_input(self) -> None:
        while self.tcp.recv(1 << 16):
            pass

    def send(self, changes: Iterable[Change]) -> None:
        by_label: dict[str | None, list[str]] = defaultdict(list)
        for prefix, label in changes:
            by_label[label].append(prefix)
        self.tcp.sendall(b"".join(self._update(prefixes[at:at + 500], label)
                                  for label, prefixes in by_label.items()
                                  for at in range(0, len(prefixes), 500)))

    def _update(self, prefixes: list[str], label: str | None) -> bytes:
        if label is None:
            return wire.withdrawal(prefixes)
        values = {1: b"\0", 3: wire.packed(self.address),
                  2: wire.segments([CUSTOMER_ASN, 100_000 + zlib.crc32(label.encode()) % 5000])}
        if label:
            values[wire.COMMUNITIES] = wire.u16(*map(int, label.replace(":", " ").split()))
        attributes = b"".join(wire.attribute(*item) for item in sorted(values.items()))
        return wire.update(attributes, wire.nlri(prefixes))


@dataclass
class Origin:
    """A member's routes. If it has a customer, those of IPv4 come from there."""
    has_customer: bool
    customer: Customer | None = None
    routes: dict[str, str] = field(default_factory=dict)
    lines: dict[str, str] = field(default_factory=dict)  # of its list
    unsent: dict[str, str | None] = field(default_factory=dict)
    is_list_stale: bool = True

    def set(self, prefix: str, label: str | None) -> None:
        self.routes.pop(prefix, None)
        if label is not None:
            self.routes[prefix] = label
        if self.has_customer and ":" not in prefix:
            self.unsent[prefix] = label
            return
        self.is_list_stale = True
        self.lines.pop(prefix, None)
        if label is not None:
            self.lines[prefix] = f"{prefix} {label}\n"

    def write_list(self, path: Path) -> bool:
        was_stale, self.is_list_stale = self.is_list_stale, False
        if was_stale:
            path.write_text("".join(self.lines.values()))
        return was_stale

    def send(self) -> None:
        if self.customer:
            self.customer.send(self.unsent.items())
            self.unsent.clear()


def read_origins(path: Path, members: list[int]) -> dict[int, Origin]:
    """Every third member has a customer. One /24 in a thousand is made a /25."""
    origins = {asn: Origin(has_customer=rank % 3 == 2) for rank, asn in enumerate(members)}
    for number, line in enumerate(path.read_text().splitlines()):
        prefix, asn, *communities = line.split()
        if number % 1000 == 0 and ":" not in prefix and prefix.endswith("/24"):
            prefix = prefix.split("/")[0] + "/25"
        origins[int(asn)].set(prefix, " ".join(communities))
    return origins


class Churn:
    """Of 100 changes, 35 are flaps, 35 other communities, 12 new prefixes, 12 removals, 6 moves."""

    def __init__(self, origins: dict[int, Origin], seed: int) -> None:
        self.dice = random.Random(seed)
        self.origins = list(origins.values())
        self.places = [(origin, prefix) for origin in self.origins for prefix in origin.routes]
        self.hot = self.dice.sample(self.places, int(HOT_SHARE * len(self.places)))
        self.taken = {prefix for _, prefix in self.places}
        self.down: list[tuple[Origin, str, str]] = []

    def step(self, changes: int) -> None:
        """What flapped in the last step returns in this one."""
        self.end_flaps()
        for kind in self.dice.choices("fcnrm", (35 / 2, 35, 12, 12, 6), k=int(changes * 0.825)):
            origin, prefix = self._pick(is_skewed=kind in "fc")
            label = origin.routes[prefix]
            if kind == "c":
                origin.set(prefix, " ".join([*label.split()[:1], f"9:{self.dice.randrange(8)}"]))
            elif kind == "n":
                self._add(origin, self._new_prefix(), label)
            else:
                origin.set(prefix, None)
                if kind == "f":
                    self.down.append((origin, prefix, label))
                elif kind == "m":
                    self._add(self.dice.choice(self.places)[0], prefix, label)

    def end_flaps(self) -> None:
        while self.down:
            origin, prefix, label = self.down.pop()
            origin.set(prefix, label)

    def _pick(self, is_skewed: bool) -> tuple[Origin, str]:
        while True:
            is_hot = is_skewed and self.dice.random() < 0.8
            origin, prefix = (self.hot[int(len(self.hot) * self.dice.random() ** 3)] if is_hot
                              else self.dice.choice(self.places))
            if prefix in origin.routes:
                return origin, prefix

    def _add(self, origin: Origin, prefix: str, label: str) -> None:
        origin.set(prefix, label)
        self.places.append((origin, prefix))

    def _new_prefix(self) -> str:
        while True:
            prefix = f"{self.dice.randrange(11, 100)}.{self.dice.randrange(256)}." \
                     f"{self.dice.randrange(256)}.0/24"
            if prefix not in self.taken:
                self.taken.add(prefix)
                return prefix
