"""What watching their links costs idle daemons that share a host."""

import time
from dataclasses import dataclass
from pathlib import Path

from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.waiting import wait_equal

DAEMONS = 48
STEPS = (-7, -3, -1, 1, 3, 7)  # to its neighbors on a ring: six, as in the exchange
SECONDS = 10


@dataclass(frozen=True)
class Cost:
    """For one daemon in one second."""
    microseconds: int
    wakeups: float
    suspicions: int


def usage(daemons: list[Kestrel]) -> tuple[int, int]:
    """Nanoseconds on a processor, and turns on one."""
    rows = [path.read_text().split() for daemon in daemons
            for path in Path(f"/proc/{daemon.process.pid}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows)


def measure(keys: Record) -> Cost:
    with Network() as network:
        daemons = [Kestrel(network, 64500 + index, listen=[f"127.0.1.{index + 1}:179"])
                   for index in range(DAEMONS)]
        for index, daemon in enumerate(daemons):
            daemon.host.descriptor = daemons[0].host.descriptor  # one loopback for all
            for other in ((index + step) % DAEMONS for step in STEPS):
                daemon.add_neighbor(daemons[other], "peer", address=f"127.0.1.{other + 1}",
                                    local_address=f"127.0.1.{index + 1}", **keys)
            daemon.start()
        for daemon in daemons:
            wait_equal(lambda: daemon.summary()["established"], len(STEPS))
        time.sleep(SECONDS)
        before = usage(daemons)
        time.sleep(SECONDS)
        nanoseconds, turns = ((now - then) / DAEMONS / SECONDS
                              for now, then in zip(usage(daemons), before))
        return Cost(round(nanoseconds / 1000), round(turns, 1),
                    sum(daemon.summary().get("suspicions", 0) for daemon in daemons))
