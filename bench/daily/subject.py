"""Starts Kestrel, or a BIRD in its place, and times their control programs."""

import os
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

from harness.kestrel import Kestrel
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import ONLY_TROUBLE, bird_config, bird_socket, start_bird
from harness.waiting import wait_for
from origination.stopwatch import run_program

Figures = dict[str, float]
Control = list[str | Path]


def milliseconds_of(command: Sequence[str | Path], trials: int = 21) -> float:
    """The median, with the output discarded."""
    times = []
    with open(os.devnull, "w") as nowhere:
        for _ in range(trials):
            time.sleep(0.05)
            started = time.monotonic()
            run_program(command, nowhere.fileno())
            times.append(1000 * (time.monotonic() - started))
    return statistics.median(times)


def kestrel_control(subject: Kestrel) -> Control:
    subject.start()
    return [KESTRELCTL, "--socket", subject.socket]


def bird_control(program: Path, place: Kestrel, protocols: str) -> Control:
    start_bird(place.host, bird_config(place.host, protocols, ONLY_TROUBLE), [program])
    wait_for(lambda: ":179" in place.host.run("ss", "-ltn"), "BIRD to listen")
    return [program.with_name("birdc"), "-s", bird_socket(place.host)]
