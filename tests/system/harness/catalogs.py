"""Writes the messages of docs/catalogs.md."""

import hashlib

from harness import wire

CAPABILITY = wire.capability(239, b"KRGP\2")
MESSAGE_TYPE = 240
NAME, WANT, BODY, HAVE, REFUSE, FORGET, HEAD, ANNOUNCE, WITHDRAW, BLAME, ASK, ANSWER = range(1, 13)
ALL_ENTRIES = b"\x40\0"


def record(kind: int, number: int, rest: bytes = b"") -> bytes:
    return bytes([kind]) + wire.u16(number) + rest


def name(number: int, listed: bytes) -> bytes:
    return record(NAME, number, wire.u16(0) + listed[:3] + hashlib.sha256(listed).digest())


def body(number: int, listed: bytes) -> bytes:
    return record(BODY, number, wire.u16(len(listed)) + listed)


def head(specimen: bytes) -> bytes:
    return record(HEAD, len(specimen), specimen)


def message(records: bytes) -> bytes:
    return wire.message(MESSAGE_TYPE, records)
