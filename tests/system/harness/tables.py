"""Synthetic tables, built quickly enough for Python to load a daemon."""

from collections.abc import Iterator, Sequence

from . import wire
from .speaker import Speaker

FIRST = 1 << 16  # prefix 0 is 1.0.0.0/24


def prefix(index: int) -> str:
    return f"{wire.unpacked(wire.u32((FIRST + index) << 8))}/24"


def _nlri(indexes: Sequence[int]) -> bytes:
    return wire.u32(*((24 << 24) + FIRST + index for index in indexes))


def _runs(indexes: Sequence[int], length: int) -> Iterator[Sequence[int]]:
    return (indexes[start:start + length] for start in range(0, len(indexes), length))


def announcements(speaker: Speaker, indexes: Sequence[int], per_set: int = 20,
                  version: int = 1) -> bytes:
    """Each run of `per_set` prefixes has its own path; `version` is the path's last AS."""
    def attributes(first: int) -> bytes:
        values = speaker.attributes([speaker.asn, 100_000 + first, version])
        return b"".join(wire.attribute(*item) for item in values.items())
    return b"".join(wire.update(attributes(run[0]), _nlri(run)) for run in _runs(indexes, per_set))


def withdrawals(indexes: Sequence[int]) -> bytes:
    return b"".join(wire.update(withdrawn=_nlri(run)) for run in _runs(indexes, 1000))
