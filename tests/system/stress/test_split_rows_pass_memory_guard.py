"""limits.md: at the memory limit, the neighbor that made memory grow is closed, and no other."""

import contextlib
import random
import re
import resource
import signal
import socket
import time
from pathlib import Path

import pytest

from harness import tables
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

FEEDS, ROUTES, LIMIT = 30, 896_000, 128 << 20
CULPRIT, BYSTANDER = 3, FEEDS


def loaded(network: Network) -> tuple[Kestrel, Crowd]:
    """30 full tables, which take 28 MiB of the 128."""
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    for _ in range(FEEDS + 1):
        crowd.add("peer")
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    load(kestrel, crowd)
    return kestrel, crowd


def load(kestrel: Kestrel, crowd: Crowd) -> None:
    crowd.connect(range(FEEDS + 1))
    for n in range(FEEDS):
        crowd.send(n, b"".join(crowd.update(n, range(first, first + 500), 5)
                               for first in range(0, ROUTES, 500)))
    wait_equal(lambda: sum(n["received"] for n in kestrel.query("show", "neighbors")
                           if n["address"].startswith("10.1.")), FEEDS * ROUTES)


def change_paths(network: Network, scattered: bool, bystander_announces: bool) -> None:
    """One neighbor gives its routes 64 new paths, each for a run of prefixes or for any 500."""
    scatter(*loaded(network), scattered, bystander_announces)


def scatter(kestrel: Kestrel, crowd: Crowd, scattered: bool, bystander_announces: bool,
            paths: int = 64) -> None:
    size = 32_000 // paths
    for block in range(0, ROUTES, 32_000):
        indexes = list(range(block, block + 32_000))
        if scattered:
            random.Random(block).shuffle(indexes)
        for path in range(paths):
            some = indexes[size * path:size * (path + 1)]
            with contextlib.suppress(OSError):
                crowd.send(CULPRIT, crowd.update(CULPRIT, some, 100 + path))
            if bystander_announces and path % (paths // 8) == 0:  # 224 prefixes in all
                with contextlib.suppress(OSError):
                    crowd.send(BYSTANDER, crowd.update(BYSTANDER, [ROUTES + block + path]))
                time.sleep(0.01)
    time.sleep(3)

    assert kestrel.process.poll() is None, kestrel.log()[-200:]
    closed = {n["address"]: n["last_error"] for n in kestrel.query("show", "neighbors")
              if n["last_error"]}
    assert set(closed) <= {crowd.members[CULPRIT]["address"]}, closed


def test_split_rows_kill_the_daemon(network: Network) -> None:
    change_paths(network, scattered=True, bystander_announces=False)


def test_split_rows_close_a_bystander(network: Network) -> None:
    change_paths(network, scattered=True, bystander_announces=True)


def test_split_rows_control(network: Network) -> None:
    change_paths(network, scattered=False, bystander_announces=True)


def listed_near_the_limit(network: Network) -> tuple[Kestrel, Crowd]:
    origin = Kestrel(network, 64501, originate_file="own")
    origin.host.write("own", "\n".join(map(tables.prefix, range(ROUTES))))
    kestrel = Kestrel(network)
    origin.add_neighbor(kestrel, "peer")
    kestrel.add_neighbor(origin, "peer")
    crowd = Crowd(network, kestrel)
    for _ in range(FEEDS + 1):
        crowd.add("customer" if len(crowd.members) == CULPRIT else "peer",
                  max_prefixes=2 * ROUTES, export="none")
    kestrel.neighbors[0]["export"] = "none"
    kestrel.more_config = '[[policy.none]]\nthen = "reject"\n'
    origin.start()
    kestrel.start()
    wait_equal(lambda: kestrel.neighbor(origin)["received"], ROUTES)
    load(kestrel, crowd)
    status = Path(f"/proc/{kestrel.process.pid}/status").read_text()
    limit = (int(re.findall(r"VmData:\s*(\d+)", status)[0]) << 10) + (12 << 20)
    resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit, limit))
    time.sleep(1.5)
    return kestrel, crowd


@pytest.mark.parametrize("paths", [64, 500], ids=["sets", "spilled"])
def test_scattered_paths_for_listed_prefixes(network: Network, paths: int) -> None:
    """A catalog keeps up to 64 paths of a neighbor in sets, and the others in rows."""
    scatter(*listed_near_the_limit(network), True, True, paths)


def test_many_tables_are_lost_at_once_near_the_limit(network: Network) -> None:
    kestrel, crowd = listed_near_the_limit(network)
    scatter(kestrel, crowd, True, True)
    kestrel.process.send_signal(signal.SIGSTOP)  # so that it finds them all closed in one turn
    for tcp in crowd.sockets.values():
        with contextlib.suppress(OSError):
            tcp.shutdown(socket.SHUT_RDWR)
    kestrel.process.send_signal(signal.SIGCONT)
    wait_equal(lambda: sum(n["received"] for n in kestrel.query("show", "neighbors")), ROUTES)
