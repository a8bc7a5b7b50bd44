"""limits.md: a reader is dropped only if what it has not read does not fit."""

import contextlib
import re
import subprocess
import time
from pathlib import Path

import pytest

from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES, LIMIT = 300_000, 128 << 20


def watch(network: Network, leaks: bool) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    for _ in range(31):
        crowd.add("peer")
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    crowd.connect(range(31))

    def table(n: int, *tail: int) -> bytes:
        return b"".join(crowd.update(n, range(at, at + 500), *tail) for at in range(0, ROUTES, 500))

    for n in range(30):
        crowd.send(n, table(n, 5, 6))
    wait_equal(lambda: kestrel.summary()["routes"], ROUTES)
    with contextlib.suppress(OSError):
        for at in range(0, 3_000_000 if leaks else 0, 5000):
            crowd.send(30, b"".join(crowd.update(30, [n], 100_000 + n, 7, 8)
                                    for n in range(at, at + 5000)))
            fresh = range(4_000_000 + at // 50, 4_000_100 + at // 50)
            crowd.send(1, crowd.update(1, fresh, at + 1))
    for n in range(4 if leaks else 1):
        time.sleep(12 if n else 2)
        status = Path(f"/proc/{kestrel.process.pid}/status").read_text()
        print(re.findall(r"(?:VmData|RssAnon):\s*\d+", status), kestrel.summary()["routes"])
    with subprocess.Popen([KESTRELCTL, "--socket", kestrel.socket, "watch"],
                          stdout=subprocess.DEVNULL) as watcher:
        time.sleep(0.5)
        crowd.send(0, table(0, 5))
        time.sleep(2)
        code = watcher.poll()
        watcher.kill()
    assert code is None, repr(kestrel.log()[-200:])


def test_spare_heap_drops_readers(network: Network) -> None:
    watch(network, leaks=True)


def test_control(network: Network) -> None:
    watch(network, leaks=False)
