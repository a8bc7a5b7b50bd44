"""Full tables as runs of prefixes with the same tail of a path, for a speaker to put in front."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from . import wire
from .border import end_table
from .recordings import bgpdump
from .router import AsPath, ip_version
from .speaker import Speaker

ORIGINS = 600
PREFIXES_IN_A_SET = 6
COVERING = {4: ["0.0.0.0/1", "128.0.0.0/1"], 6: ["2000::/3"]}


class Run(NamedTuple):
    tail: AsPath
    community: int
    prefixes: list[str]
    nlri: bytes

    @property
    def origin(self) -> int:
        return self.tail[-1]


def _run(tail: AsPath, community: int, prefixes: list[str]) -> Run:
    return Run(tail, community, prefixes, wire.nlri(prefixes))


def generated(size: int, version: int) -> list[Run]:
    """Of 600 equal origins, behind 23 networks. Each set is a block at a random place."""
    def prefix(index: int) -> str:
        if version == 4:
            return f"{wire.unpacked(wire.u32((11 << 24) + (index << 8)))}/24"
        return f"{wire.unpacked(wire.u16(0x2a00) + wire.u32(index) + bytes(10))}/48"
    blocks = random.Random(0).sample(range(1 << 19), size // PREFIXES_IN_A_SET)
    runs = []
    for index, block in enumerate(blocks):
        origin = index * ORIGINS // len(blocks)
        runs.append(_run((1000 + origin % 23, 2000 + origin), index,
                         [prefix(8 * block + each) for each in range(PREFIXES_IN_A_SET)]))
    return runs


def recorded(file: Path, version: int) -> list[Run]:
    """A real table, without what could be mistaken for the test's own networks."""
    by_tail = defaultdict(list)
    for prefix, route in max(bgpdump(file).values(), key=len).items():
        if (ip_version(prefix) == version and not prefix.startswith(("0.", "10.", "192.168.", ":"))
                and route.path and not any(64496 <= asn < 65536 for asn in route.path)):
            by_tail[route.path, route.communities].append(prefix)
    return [_run(tail, community, prefixes[start:start + 200])
            for community, ((tail, _), prefixes) in enumerate(by_tail.items())
            for start in range(0, len(prefixes), 200)]


def size_of(runs: Iterable[Run]) -> int:
    return sum(len(run.prefixes) for run in runs)


def sample(runs: Sequence[Run], count: int) -> dict[str, Run]:
    """Addresses spread over the table, each with the run of its longest prefix."""
    prefixes = sorted(((int(prefix.split("/")[1]), prefix.split("/")[0], run)
                       for run in runs for prefix in run.prefixes), key=lambda each: each[0])
    longest = [*{address: run for _, address, run in prefixes}.items()]
    return dict(random.Random(0).sample(longest, count))


def announcements(speaker: Speaker, runs: Iterable[Run],
                  head: Callable[[Run], Sequence[int]]) -> bytes:
    def update(run: Run) -> bytes:
        values = speaker.attributes([*head(run), *run.tail])
        values[wire.COMMUNITIES] = wire.u32((1 << 16) + run.community)
        if ip_version(run.prefixes[0]) == 6:
            del values[wire.NEXT_HOP]
            values[wire.MP_REACH] = wire.mp_reach(6, wire.packed(speaker.host.ipv6), run.nlri)
        return wire.update(b"".join(wire.attribute(*item) for item in values.items()),
                           run.nlri if wire.NEXT_HOP in values else b"")
    return b"".join(map(update, runs))


def withdrawals(runs: Iterable[Run]) -> bytes:
    prefixes = [prefix for run in runs for prefix in run.prefixes]
    return b"".join(wire.withdrawal(prefixes[start:start + 200])
                    for start in range(0, len(prefixes), 200))


def send_table(speaker: Speaker, updates: bytes) -> None:
    """In pieces, so that a slow reader does not time the sending out."""
    messages = [*wire.split_messages(updates)]
    for start in range(0, len(messages), 1000):
        speaker.send(b"".join(messages[start:start + 1000]))
    end_table(speaker)
