"""Real BGP traffic: MRT files (RFC 6396), bgpdump's reading of them, and packet captures."""

import bz2
import gzip
import re
import struct
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from . import wire
from .router import AsPath

TABLE_DUMP, TABLE_DUMP_V2, BGP4MP, BGP4MP_ET = 12, 13, 16, 17


class Sender(NamedTuple):
    address: str
    asn: int
    four_byte: bool


@dataclass
class Recording:
    """The UPDATEs that each of a collector's neighbors sent; a table dump is turned into some."""

    updates: dict[Sender, list[bytes]] = field(default_factory=lambda: defaultdict(list))
    _peer_table: list[Sender] = field(default_factory=list)

    def add(self, kind: int, subtype: int, body: bytes) -> None:
        if kind in (BGP4MP, BGP4MP_ET) and subtype in (1, 4):
            self._add_message(body[4:] if kind == BGP4MP_ET else body, four_byte=subtype == 4)
        elif (kind, subtype) == (TABLE_DUMP, 1):
            sender = Sender(wire.unpacked(body[14:18]), wire.number(body[18:20]), False)
            prefix = wire.nlri([f"{wire.unpacked(body[4:8])}/{body[8]}"])
            self.updates[sender].append(wire.update(body[22:], prefix))
        elif (kind, subtype) == (TABLE_DUMP_V2, 1):
            self._read_peer_table(body[8 + wire.number(body[4:6]):])
        elif (kind, subtype) == (TABLE_DUMP_V2, 2):
            end = 5 + (body[4] + 7) // 8
            self._add_entries(body[4:end], body[end + 2:])

    def _add_message(self, body: bytes, four_byte: bool) -> None:
        asn_size = 4 if four_byte else 2
        start = 2 * asn_size + 4
        size = 4 if wire.number(body[start - 2:start]) == wire.AFI[4] else 16
        sender = Sender(wire.unpacked(body[start:start + size]), wire.number(body[:asn_size]),
                        four_byte)
        message = body[start + 2 * size:]
        if message[18] == wire.UPDATE:
            self.updates[sender].append(message)

    def _read_peer_table(self, entries: bytes) -> None:
        while entries:
            middle = 5 + (16 if entries[0] & 1 else 4)
            end = middle + (4 if entries[0] & 2 else 2)
            self._peer_table.append(
                Sender(wire.unpacked(entries[5:middle]), wire.number(entries[middle:end]), True))
            entries = entries[end:]

    def _add_entries(self, prefix: bytes, entries: bytes) -> None:
        while entries:
            end = 8 + wire.number(entries[6:8])
            sender = self._peer_table[wire.number(entries[:2])]
            self.updates[sender].append(wire.update(entries[8:end], prefix))
            entries = entries[end:]


def read_mrt(path: Path) -> Recording:
    """A file that was cut short gives its whole records."""
    raw = path.read_bytes()
    data = gzip.decompress(raw) if path.suffix == ".gz" else bz2.BZ2Decompressor().decompress(raw)
    recording = Recording()
    at = 0
    while at + 12 <= len(data):
        kind, subtype, size = struct.unpack_from("!HHI", data, at + 4)
        at += 12 + size
        if at <= len(data):
            recording.add(kind, subtype, data[at - size:at])
    return recording


class DumpedRoute(NamedTuple):
    path_text: str
    origin: str
    next_hop: str
    communities: str
    large_communities: str

    @property
    def path(self) -> AsPath:
        """With the members of a set in line."""
        return tuple(map(int, re.findall(r"\d+", self.path_text)))


def bgpdump(path: Path) -> dict[str, dict[str, DumpedRoute]]:
    """By each sender's address, the routes that stand after the last of its messages."""
    output = subprocess.run(["bgpdump", "-q", "-m", "-l", path], text=True, capture_output=True,
                            check=True).stdout
    tables: dict[str, dict[str, DumpedRoute]] = defaultdict(dict)
    for line in output.splitlines():
        _, _, event, sender, _, prefix, *rest = line.split("|")
        if event == "W":
            tables[sender].pop(prefix, None)
        elif event != "STATE":
            tables[sender][prefix] = DumpedRoute(rest[0], rest[1], rest[2], rest[5], rest[6])
    return tables


def _frames(capture: bytes) -> Iterator[tuple[int, bytes]]:
    """The link type and bytes of each frame in a little-endian pcap or pcapng file."""
    def word(at: int) -> int:
        return int.from_bytes(capture[at:at + 4], "little")

    classic = word(0) == 0xa1b2c3d4
    at, link_type = (24, word(20)) if classic else (0, 0)
    while at < len(capture):
        if classic:
            yield link_type, capture[at + 16:at + 16 + word(at + 8)]
        elif word(at) == 1:  # an interface
            link_type = word(at + 8) & 0xffff
        elif word(at) == 6:  # a packet
            yield link_type, capture[at + 28:at + 28 + word(at + 20)]
        at += 16 + word(at + 8) if classic else word(at + 4)


def read_capture(path: Path) -> dict[str, list[bytes]]:
    """The BGP messages that each address sent."""
    streams: dict[str, bytes] = defaultdict(bytes)
    for link_type, frame in _frames(path.read_bytes()):
        start = 14 if link_type == 1 else 16  # Ethernet, or Linux's "any"
        packet = frame[start:]
        if frame[start - 2:start] == b"\x08\x00" and packet[9] == 6:
            segment = packet[(packet[0] & 15) * 4:wire.number(packet[2:4])]
            source = packet[12:16]
        elif frame[start - 2:start] == b"\x86\xdd" and packet[6] == 6:
            segment = packet[40:40 + wire.number(packet[4:6])]
            source = packet[8:24]
        else:
            continue
        streams[wire.unpacked(source)] += segment[(segment[12] >> 4) * 4:]
    return {source: list(wire.split_messages(data)) for source, data in streams.items() if data}
