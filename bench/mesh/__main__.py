"""Runs the main job once, and prints each event's seconds and where they went, as CSV."""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

TABLE = ("--prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 "
         "--churn 10 --churn-seconds 4").split()
SECONDS = ("limit", "half", "ninety", "clean", "cpu_until_clean", "mean_running", "last_running")
CORES = ("computing", "kernel", "disk", "idle", "stolen")
DAEMONS = ("queued", "asleep")
WAITS = ("detection", "redial", "hold", "core", "unknown")
COLUMNS = ("event", *SECONDS, *CORES, *DAEMONS, *WAITS, "turns", "updates", "sent", "fewest")
TOTALS = ("passed", "promises", "healthy_resets", "false_suspicions", "last_resort_withdrawals")


def add_crash(events: Path) -> None:
    """Promise 5 is checked only where a router restarts."""
    text = events.read_text()
    end = float(text.splitlines()[-1].split()[0])
    events.write_text(f"{text}{end + 1} kill m0r0\n{end + 1} check\n"
                      f"{end + 2} start m0r0\n{end + 2} check\n")


def rounded(value: float | None, factor: float = 1, digits: int = 2) -> str:
    return "" if value is None else f"{round(value * factor, digits):g}"


def row_of(event: dict[str, Any]) -> list[str]:
    """Shares are percentages, and counts are millions."""
    cores, daemons, waits, least = (
        event.get(name) or {} for name in ("core_shares", "daemon_shares", "waits_s", "least_work"))
    return [event["event"].split()[0],
            *(rounded(event.get(f"{name}_s"), digits=3 if "running" in name else 2)
              for name in SECONDS),
            *(rounded(cores.get(name), 100, 0) for name in CORES),
            *(rounded(daemons.get(name), 100, 0) for name in DAEMONS),
            *(rounded(waits.get(name)) for name in WAITS),
            rounded(event.get("turns"), digits=0), rounded(event["updates"], 1e-6, 1),
            rounded(event["prefixes_sent"], 1e-6, 0), rounded(least.get("prefixes_sent"), 1e-6, 0)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("lab", help="the kestrel-lab that runs the mesh")
    add("--generator", help="the kestrel-lab that writes the scenario, if it is another")
    add("--seed", required=True)
    add("--routers", default="2400")
    add("--shape", default="tiered")
    add("--cut", default="carrier,large,partition")
    add("--no-crash", action="store_true", help="do not end by killing and starting a router")
    options, for_the_lab = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as mesh:
        subprocess.run([options.generator or options.lab, "generate", mesh, *TABLE,
                        *(f"--{name}={getattr(options, name)}"
                          for name in ("seed", "routers", "shape", "cut"))], check=True)
        if not options.no_crash:
            add_crash(Path(mesh, "events"))
        run = subprocess.run([options.lab, "run", mesh, "--json", *for_the_lab],
                             stdout=subprocess.PIPE)
    if not run.stdout:
        sys.exit(run.returncode)
    report = json.loads(run.stdout)
    for finding in report["findings"]:
        print("#", finding["count"], finding["kind"], *finding["examples"][:1])
    print(f"# seed {options.seed}, {report['peak_memory_bytes'] / 2**30:.1f} GiB,",
          *(f"{name}={report[name]}" for name in TOTALS if name in report))
    csv.writer(sys.stdout, lineterminator="\n").writerows([COLUMNS, *map(row_of, report["events"])])
    sys.exit(run.returncode)


main()
