"""Writes the messages of docs/catalogs.md."""

import hashlib

from harness import tables, wire

CAPABILITY = wire.capability(239, b"KRGP\3")
MARKERS = wire.capability(239, b"KRFT" + wire.u16(4))
MESSAGE_TYPE = 240
NAME, WANT, BODY, HAVE, REFUSE, FORGET = range(1, 7)
PATH, ANNOUNCE, WITHDRAW, BLAME, ASK, ANSWER, WAIT, SYNC, SYNCED = range(7, 16)
ASK_ROUTE, ANSWER_ROUTE, LOSS, MARKER = range(16, 20)
ALL_ENTRIES = b"\x40\0"


def costly_list(version: int) -> bytes:
    """The same 4,096 prefixes in each catalog, with one community that differs for each entry."""
    listed = b"\1" + wire.u16(4096)
    for first in range(0, 4096, 64):
        entries = range(first, first + 64)
        listed += b"\xff" * 8 + wire.nlri(tables.prefix(entry) for entry in entries)
        listed += b"".join(b"\1" + wire.u16(version, entry) for entry in entries)
    return listed


def record(kind: int, number: int, rest: bytes = b"") -> bytes:
    return bytes([kind]) + wire.u16(number) + rest


def name(number: int, listed: bytes) -> bytes:
    return record(NAME, number, wire.u16(0) + listed[:3] + hashlib.sha256(listed).digest())


def body(number: int, listed: bytes) -> bytes:
    return record(BODY, number, wire.u16(len(listed)) + listed)


def path(specimen: bytes, number: int = 0) -> bytes:
    return record(PATH, number, wire.u16(len(specimen)) + specimen)


def announce(number: int, entries: bytes = ALL_ENTRIES, path_number: int = 0) -> bytes:
    return record(ANNOUNCE, number, wire.u16(path_number) + entries)


def marker(stage: int, hops: int = 0, flags: int = 0) -> bytes:
    return bytes([MARKER, stage, hops, flags])


def message(records: bytes) -> bytes:
    return wire.message(MESSAGE_TYPE, records)
