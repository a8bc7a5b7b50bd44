"""An own prefix that leaves a large file is withdrawn by the deadline, on a crowded host too."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIX = "192.0.2.0/24"
DEADLINE = 14


@pytest.fixture
def busy_core() -> Iterator[int]:
    core = max(os.sched_getaffinity(0))
    hogs = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"],
                             start_new_session=True) for _ in range(100)]
    yield core
    for hog in hogs:
        hog.kill()
        hog.wait()


def start_with_own_prefixes(network: Network, others: int) -> tuple[Kestrel, Speaker, str]:
    """Also returns the file's lines, less that of PREFIX."""
    router = Kestrel(network, originate_file="own")
    lines = "".join(f"{tables.prefix(n)} 1:{n // 6 % 60000}\n" for n in range(others))
    router.host.write("own", f"{lines}{PREFIX}\n")
    watcher = Speaker(network, 64502).attach(router, "customer", export="one")
    router.more_config = f'[[policy.one]]\nunless.prefix = "{PREFIX}"\nthen = "reject"\n'
    start_with(router, watcher)
    watcher.wait_route(PREFIX)
    router.wait_settled()
    return router, watcher, lines


def remove_own_prefix(network: Network, others: int, core: int, reorders: bool = False) -> float:
    router, watcher, lines = start_with_own_prefixes(network, others)
    if reorders:
        lines = "".join(reversed(lines.splitlines(keepends=True)))
    for thread in map(int, os.listdir(f"/proc/{router.process.pid}/task")):  # a crowded host
        os.sched_setaffinity(thread, {core})
    router.process.send_signal(signal.SIGHUP)  # an earlier reload is under way
    time.sleep(0.5)
    router.host.write("own", lines)
    router.process.send_signal(signal.SIGHUP)
    began = time.monotonic()
    wait_for(lambda: PREFIX not in watcher.session.routes, "the withdrawal", 90)
    print(f"withdrawn after {time.monotonic() - began:.1f} s")
    return time.monotonic() - began


@pytest.mark.alone
def test_a_removed_own_prefix(network: Network, busy_core: int) -> None:
    assert remove_own_prefix(network, 900_000, busy_core) < DEADLINE


@pytest.mark.alone
@known_race("bug 9, if the whole file is new")
def test_a_removed_own_prefix_of_a_reordered_file(network: Network, busy_core: int) -> None:
    seconds = remove_own_prefix(network, 900_000, busy_core, reorders=True)
    with symptom():
        assert seconds < DEADLINE


def cpu_seconds_of_all_threads(router: Kestrel) -> float:
    user, system = Path(f"/proc/{router.process.pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


@pytest.mark.heavy
def test_a_reordered_file_is_read_in_time_on_a_quarter_of_a_core(network: Network) -> None:
    """It must be read whole, which a hundredth of a core cannot do by the deadline."""
    router, watcher, lines = start_with_own_prefixes(network, 900_000)
    router.host.write("own", "".join(reversed(lines.splitlines(keepends=True))))
    before = cpu_seconds_of_all_threads(router)
    router.process.send_signal(signal.SIGHUP)
    watcher.wait_withdrawn(PREFIX)
    assert cpu_seconds_of_all_threads(router) - before < DEADLINE / 4
    router.assert_never_reset(watcher)


@pytest.mark.alone
def test_removed_own_prefix_control(network: Network, busy_core: int) -> None:
    assert remove_own_prefix(network, 10, busy_core) < DEADLINE
