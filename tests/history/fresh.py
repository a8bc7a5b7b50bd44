"""Plays campaigns with fresh seeds on all its cores, and exits 1 if any finds a violation."""

import argparse
import itertools
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORES_EACH = 2
# Small sets make enough groups of prefixes for waves. A route server has writer threads.
GENERATE = "--set-size 2 --heavy-tail --ipv6 0.2 --multi-origin 0.1"
CAMPAIGN = "--hold 9 --faults 80 --faults-per-round 40 --round 30 --upgrades --threads 2"
# Each kind's scenario and options. "mixed" needs --released.
HISTORIES = {
    "waves": ("--routers 40 --members 20 --prefixes 60000", "--drop-packets --sample 10"),
    "kernel": ("--routers 20 --prefixes 8000",
               "--fib --multipath 2 --drop-packets --bird 20 --reloads --route-servers 1"),
    "mixed": ("--routers 30 --prefixes 20000", "--drop-packets --bird 15 --sample 3"),
    "servers": ("--routers 44 --prefixes 8000",
                "--drop-packets --route-servers 1 --reloads --graceful --sample 2"),
    "chains": ("--routers 30 --prefixes 12000 --shape chain",
               "--commands --blackholing --local-as 30"),
    "makes": ("--routers 30 --prefixes 12000",
              "--drop-packets --reflectors --bird 15 --frr 10 --plain 20 --sample 2"),
}


class Check:
    def __init__(self, options: argparse.Namespace) -> None:
        self._programs = options.build.resolve() / "bin"
        self._released = options.released and options.released.resolve()
        self._environment = {
            **os.environ, "KESTREL_BUILD": str(self._programs.parent),
            "KESTRELD": str(self._programs / "kestreld"), "RELEASED": str(self._released),
            "PYTHONPATH": f"{HERE}:{HERE.parent / 'system'}"}
        self._end = time.monotonic() + 60 * options.minutes
        kinds = [kind for pair in zip(HISTORIES, itertools.repeat("together")) for kind in pair
                 if (kind != "mixed" or self._released) and kind in (options.only or [kind])]
        self._jobs: Iterator[tuple[str, int]] = zip(itertools.cycle(kinds),
                                                    itertools.count(options.seed))
        self._kernel = threading.Lock()
        self.folder = Path(tempfile.mkdtemp(prefix="fresh-"))

    def work(self, cores: list[int]) -> list[bool]:
        os.sched_setaffinity(0, cores)  # of this thread, and so of what it starts
        outcomes = []
        while time.monotonic() < self._end:
            kind, seed = next(self._jobs)
            # Large kernel tables share Linux's routing lock, so one such campaign runs at a time.
            if kind == "kernel" and not self._kernel.acquire(blocking=False):
                kind = "waves"
            outcomes.append(self._play(kind, seed))
            if kind == "kernel":
                self._kernel.release()
        return outcomes

    def _commands(self, kind: str, seed: int, folder: Path) -> list[list[str | Path]]:
        record, scenario = folder / "record", folder / "scenario"
        if kind == "together":
            return [[sys.executable, "-m", "together", record, f"--seed={seed}", "--rounds=2",
                     *(["--released", self._released] if self._released else [])]]
        size, options = HISTORIES[kind]
        daemon = HERE / "mixed_daemon.sh" if kind == "mixed" else self._programs / "kestreld"
        return [[self._programs / "kestrel-lab", "generate", scenario,
                 *f"--seed {seed} {size} {GENERATE}".split()],
                [self._programs / "kestrel-history", "campaign", scenario, record, "--daemon",
                 daemon, *f"--seed {seed} {CAMPAIGN} {options}".split()]]

    def _play(self, kind: str, seed: int) -> bool:
        """The report stays, and after a violation so does the record."""
        folder = self.folder / f"{kind}-{seed}"
        folder.mkdir()
        report = folder.with_suffix(".txt")
        with report.open("w") as output:
            held = all(subprocess.run(command, env=self._environment, stdout=output, stderr=output,
                                      start_new_session=True).returncode == 0
                       for command in self._commands(kind, seed, folder))
        if held:
            shutil.rmtree(folder)
        broken = [line.strip()[:200] for line in report.read_text(errors="replace").splitlines()
                  if "BROKEN" in line]
        print("\n    ".join([f"{kind} {seed}: {'held' if held else f'FAILED, see {report}'}",
                             *broken[:5]]), flush=True)
        return held


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="a folder in which `make test-programs` built")
    parser.add_argument("--released", type=Path, help="an earlier kestreld, to put in the meshes")
    parser.add_argument("--minutes", type=float, default=7,
                        help="after which no campaign begins; one takes about three")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="the first")
    parser.add_argument("--only", nargs="+", choices=[*HISTORIES, "together"])
    check = Check(parser.parse_args())
    cores = sorted(os.sched_getaffinity(0))
    shares = [cores[at:at + CORES_EACH]
              for at in range(0, max(len(cores) - CORES_EACH + 1, 1), CORES_EACH)]
    with ThreadPoolExecutor(len(shares)) as threads:
        outcomes = [held for share in threads.map(check.work, shares) for held in share]
    print(f"{sum(outcomes)} of {len(outcomes)} campaigns held. The reports are in {check.folder}")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
