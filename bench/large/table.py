"""Makes the files from which bench-neighbors derives its feeds. They are lists of 32-bit words.

The real table has the IPv4 prefixes of 2024. Each takes the attribute set that it, or a prefix that
covers it, had in a table of 2015. The others form new sets, with that table's sizes and paths.
"""

import bz2
import gzip
import random
import struct
from array import array
from collections.abc import Iterable, Iterator
from ipaddress import IPv4Network
from pathlib import Path
from typing import NamedTuple

Prefix = tuple[int, int]  # an address and a length

PROBES = 0xC6120000  # 198.18.0.0/15
OLD_TABLE = "updates.et-header.2015.gz"
REPLAYED = ("rrc01.updates.20241001.0055.gz", "rrc23.updates.20220421.0200.gz",
            "sydney.updates.20220601.0415.bz2", "rrc01.updates.20100827.0840.gz")


class Update(NamedTuple):
    peer: bytes
    attributes: bytes
    path: list[int]
    communities: list[int]
    announced: list[Prefix]
    withdrawn: list[Prefix]


def prefixes_in(nlri: bytes) -> list[Prefix]:
    at, found = 0, []
    while at < len(nlri):
        end = at + 1 + (nlri[at] + 7) // 8
        found.append((int.from_bytes(nlri[at + 1:end].ljust(4, b"\0"), "big"), nlri[at]))
        at = end
    return found


def parse_update(peer: bytes, message: bytes, asn_format: str) -> Update:
    start = 23 + int.from_bytes(message[19:21], "big")
    end = start + int.from_bytes(message[start - 2:start], "big")
    path: tuple[int, ...] = ()
    communities = []
    at = start
    while at < end:
        code, value_at = message[at + 1], at + 3 + (message[at] >> 4 & 1)
        at = value_at + int.from_bytes(message[at + 2:value_at], "big")
        value = message[value_at:at]
        if code == 2 and value[:1] == b"\2":
            path = struct.unpack_from(f">{value[1]}{asn_format}", value, 2)
        if code == 8:
            communities = sorted({one for one in struct.unpack(f">{len(value) // 4}I", value)
                                  if 0 < one >> 16 < 64000})
    usable = [asn for asn in path if asn not in (0, 23456) and not 699999 <= asn < 720000]
    return Update(peer, message[start:end], usable[:60] or [64496], communities,
                  prefixes_in(message[end:]), prefixes_in(message[21:start - 2]))


def updates_in(mrt_file: Path) -> Iterator[Update]:
    records = (bz2.decompress if mrt_file.suffix == ".bz2" else gzip.decompress)(
        mrt_file.read_bytes())
    end = 0
    while end + 12 <= len(records):
        _, kind, subtype, size = struct.unpack_from(">IHHI", records, end)
        at, end = end + 12 + 4 * (kind == 17), end + 12 + size
        if kind not in (16, 17) or subtype not in (1, 4):
            continue
        at += 12 if subtype == 4 else 8
        address_size = 4 if records[at - 1] == 1 else 16
        message = records[at + 2 * address_size:end]
        if message[18] == 2:
            yield parse_update(records[at:at + address_size], message, "I" if subtype == 4 else "H")


def counted(words: list[int]) -> list[int]:
    return [len(words), *words]


def counted_prefixes(prefixes: list[Prefix]) -> list[int]:
    return [len(prefixes), *(word for prefix in prefixes for word in prefix)]


def table_file(sets: Iterable[tuple[list[int], list[Prefix]]]) -> bytes:
    return array("I", (word for path, prefixes in sets
                       for word in counted(path) + counted_prefixes(prefixes))).tobytes()


def present_prefixes(data: Path) -> Iterator[Prefix]:
    with gzip.open(data / "prefixes.txt.gz", "rt") as lines:
        networks = [IPv4Network(line.strip()) for line in lines if ":" not in line]
    for address, length in sorted((int(one.network_address), one.prefixlen) for one in networks):
        is_special = address >> 24 in (0, 10, 127) or address >> 24 >= 224
        if length >= 8 and not is_special and address >> 17 != PROBES >> 17:
            yield address, length


def real_table(data: Path) -> bytes:
    numbers: dict[bytes, int] = {}
    old_sets: dict[Prefix, int] = {}
    paths: list[list[int]] = []
    sizes: list[int] = []
    for update in updates_in(data / "mrt" / OLD_TABLE):
        if update.announced and update.attributes not in numbers:
            numbers[update.attributes] = len(paths)
            paths.append(update.path)
            sizes.append(0)
        for prefix in update.announced:
            old_sets[prefix] = numbers[update.attributes]
            sizes[old_sets[prefix]] += 1
    dice = random.Random(1)
    members: dict[int, list[Prefix]] = {}
    left = 0
    for address, length in present_prefixes(data):
        covering = ((address >> 32 - bits << 32 - bits, bits) for bits in range(length, 11, -1))
        number = next((old_sets[prefix] for prefix in covering if prefix in old_sets), None)
        if number is None:
            if left == 0:
                left = dice.choice(sizes)
                paths.append(paths[dice.randrange(len(sizes))])
            number, left = len(paths) - 1, left - 1
        members.setdefault(number, []).append((address, length))
    return table_file((paths[number], prefixes) for number, prefixes in members.items())


def made_up_table(size: int) -> bytes:
    """Its sets have eight prefixes each."""
    dice = random.Random(1)
    addresses = dice.sample(range(11 << 24, 100 << 24, 256), size)
    return table_file(([10_000 + first], [(address, 24) for address in addresses[first:first + 8]])
                      for first in range(0, size, 8))


def replay_file(data: Path) -> bytes:
    words = array("I")
    peers: dict[bytes, int] = {}
    for update in (update for name in REPLAYED for update in updates_in(data / "mrt" / name)):
        if update.announced or update.withdrawn:
            words.extend([peers.setdefault(update.peer, len(peers)), *counted(update.path),
                          *counted(update.communities), *counted_prefixes(update.announced),
                          *counted_prefixes(update.withdrawn)])
    return words.tobytes()
