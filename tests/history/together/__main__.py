"""Plays one campaign. It exits 0 if everything held, and 1 if not."""

import argparse
import collections
import contextlib
import gc
import re
import resource
import shutil
import sys
import threading
import time
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

from harness.network import Network, enter_user_namespace
from harness.threads import threads_named

from .checkpoint import Checkpoint
from .design import Design
from .faults import Faults
from .mesh import PLANTS, Mesh
from .record import DEADLINE, Judge, causeless_resets

CONVERGENCE = 60
LOGGED = {"upgrades done": r"upgraded", "poor links": r"is poor"}


class Campaign:
    def __init__(self, mesh: Mesh, threads: Executor, seed: int) -> None:
        self.mesh, self.threads = mesh, threads
        self.faults = Faults(mesh, threads, seed)
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []

    def play(self, rounds: int, faults: int) -> None:
        finished = threading.Event()
        with contextlib.ExitStack() as ending:
            ending.callback(finished.set)
            ending.callback(self.faults.heal)
            start = time.monotonic()
            for node in self.mesh.design.routers:
                self.mesh.start(node)
            for script in self.mesh.scripts.values():
                router = self.mesh.speakers[script.end.neighbor]
                threading.Thread(target=script.keep_calling, args=(router, finished),
                                 daemon=True).start()
            self.check(start, 0)
            for left in reversed(range(rounds)):
                if self.violations:
                    break
                start = time.monotonic()
                self.faults.play_round(25, faults, lasting=left > 0 or rounds == 1)
                self.check(start, DEADLINE + 1)
            finish = time.monotonic()
            judge = Judge(self.mesh, self.faults.spells)
            for script in self.mesh.scripts.values():
                self.violations += list(judge.violations(script, finish))[:3]
            self.counts += judge.counts + self.faults.counts
            for name, pattern in LOGGED.items():
                self.counts[name] = sum(len(re.findall(pattern, daemon.host.log.read_text()))
                                        for daemon in self.mesh.daemons.values())

    def check(self, round_start: float, least_wait: float) -> None:
        stopped = time.monotonic()
        checkpoint = Checkpoint(self.mesh, self.threads)
        time.sleep(least_wait)
        while True:
            is_last = time.monotonic() > stopped + CONVERGENCE
            if not (objections := checkpoint.objections()) or is_last:
                break
            time.sleep(1)
        print(f"checkpoint at {time.monotonic():.2f}, {time.monotonic() - stopped:.0f} s after "
              "the last change", flush=True)
        self.violations += objections
        self.violations += causeless_resets(self.mesh, self.faults.spells, round_start)
        self.counts += checkpoint.counts
        self.counts["checkpoints"] += 1
        for number, daemon in self.mesh.daemons.items():
            if number not in self.mesh.state.absent:
                waves = re.findall(r"_waves_total (\d+)", daemon.ctl("show", "metrics"))
                self.counts["routers that have been in waves"] += any(map(int, waves))
                self.counts["writer threads"] += len(threads_named(daemon.process.pid, "writer"))

    def save(self, network: Network, folder: Path) -> None:
        """Host N + 1 is node N. Times are those of the monotonic clock."""
        for host in network.folder.iterdir():
            (folder / host.name).mkdir(parents=True)
            for file in (*host.glob("log"), *host.glob("*.toml"), *host.glob("*.conf")):
                shutil.copy(file, folder / host.name)
        for number, script in self.mesh.scripts.items():
            (folder / str(number + 1) / "received").write_text(
                "".join(f"{when:.3f} {name} {route}\n" for when, _, name, route in script.events))
        (folder / "faults").write_text(
            f"Unix time is ahead by {time.time() - time.monotonic():.3f} s\n" + "".join(
                f"{spell.start:.2f} {spell.end:.2f} {spell.kind} {str(spell.subject)[:60]}, surely "
                f"from {spell.sure_start:.2f}\n"
                for spell in self.faults.spells))


def main() -> int:
    parser = argparse.ArgumentParser(prog="together", description=__doc__)
    parser.add_argument("record", type=Path, help="a new folder, which is filled after a violation")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--faults", type=int, default=50, help="in each round of 25 s")
    parser.add_argument("--released", type=Path, help="an earlier kestreld, for one member")
    parser.add_argument("--plant", choices=PLANTS, help="a fault that the check must find")
    options = parser.parse_args()
    enter_user_namespace()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    gc.disable()  # a collection would silence the scripted neighbors
    design = Design(options.seed, options.released is not None)
    # A daemon ends with the thread that started it, so the threads outlive the network.
    with ThreadPoolExecutor(options.faults + len(design.nodes)) as threads, Network() as network:
        campaign = Campaign(Mesh(network, design, options.released, options.plant), threads,
                            options.seed)
        try:
            campaign.play(options.rounds, options.faults)
        except (AssertionError, OSError) as error:
            campaign.violations.append(f"a daemon failed: {error}")
        if campaign.violations:
            campaign.save(network, options.record)
    print("Judged:", *(f"{count:14}  {name}" for name, count in sorted(campaign.counts.items())),
          sep="\n")
    print("Verdict:", *(f"BROKEN  {text}" for text in campaign.violations), sep="\n")
    return int(bool(campaign.violations))


if __name__ == "__main__":
    sys.exit(main())
