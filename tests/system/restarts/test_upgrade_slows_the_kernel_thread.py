"""After an upgrade, each thread has the scheduling policy that it has after an ordinary start."""

import os
from pathlib import Path

from harness.network import Network
from harness.upgrades import Upgradable


def policies(kestrel: Upgradable) -> dict[str, int]:
    kestrel.wait_settled()
    found = {"main": os.sched_getscheduler(kestrel.process.pid)}
    for task in Path(f"/proc/{kestrel.process.pid}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
        except OSError:  # it has just ended
            continue
        if name in ("kernel", "log"):
            found[name] = os.sched_getscheduler(int(task.name))
    return found


def test_upgrade_slows_the_kernel_thread(network: Network) -> None:
    kestrel = Upgradable(network, originate=["192.0.2.0/24"])
    kestrel.more_config = "[fib]\n"
    kestrel.start()
    before = policies(kestrel)
    assert set(before) == {"main", "kernel", "log"}
    kestrel.upgrade()
    assert policies(kestrel) == before
