"""limits.md: an answer that does not fit is refused. The daemon lives."""

import re
import time
from pathlib import Path

import pytest

from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network

pytestmark = pytest.mark.memory

PEERS, LIMIT, MARGIN = 1000, 64 << 20, 8 << 20


def data_bytes(kestrel: Kestrel) -> int:
    status = Path(f"/proc/{kestrel.process.pid}/status").read_text()
    return int(re.findall(r"VmData:\s*(\d+)", status)[0]) << 10


def poll_while_the_table_grows(network: Network, *words: str) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    crowd.add("provider")
    for _ in range(PEERS):
        crowd.add("peer")
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    crowd.connect(range(PEERS + 1))
    at = polls = refusals = 0
    while "(6/8)" not in kestrel.log() and at < 900_000:
        used = data_bytes(kestrel)
        is_near = used > LIMIT - 2 * MARGIN
        step = 250 if is_near else 5000
        try:
            crowd.send(0, b"".join(crowd.update(0, [n], 100_000 + n, 7)
                                   for n in range(at, at + step)))
        except OSError:
            break
        at += step
        time.sleep(0.01)
        if is_near:
            error = kestrel.attempt(*words).stderr
            polls += 1
            refusals += "not enough memory" in error
            if error and "not enough memory" not in error:
                time.sleep(1)
            assert kestrel.process.poll() is None, \
                f"{at} routes, {used >> 10} KiB, {refusals} refusals: {kestrel.log()[-100:]!r}"
    print(f"{at} routes, {polls} polls, {refusals} refusals")


def test_refused_answer_aborts(network: Network) -> None:
    poll_while_the_table_grows(network, "show", "neighbors")


def test_refused_json_answer_aborts(network: Network) -> None:
    poll_while_the_table_grows(network, "--json", "show", "neighbors")


def test_control(network: Network) -> None:
    poll_while_the_table_grows(network, "show", "summary")
