"""PYTHONPATH=tests/system:bench python3 -m lasting --help"""

import argparse
import contextlib
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from harness.network import enter_user_namespace

from .mesh import Cost, Mesh
from .origins import Churn
from .policies import POLICIES

STEPS = 360  # of an hour's churn


def report_repairs(mesh: Mesh, title: str, repeats: int) -> None:
    """The medians for each of the scenario's cuts and for the heal."""
    cuts = [event[2] for event in mesh.fields("events") if event[1] in ("cut-member", "partition")]
    memory, routes = mesh.mebibytes_a_daemon(), mesh.routes()
    costs: dict[str, list[Cost]] = defaultdict(list)
    for name, members in list(zip(("partition", "carrier", "large"), cuts)) * repeats:
        sessions = mesh.sessions_around(set(map(int, members.split(","))))
        for verb, event in (("disable", name), ("enable", "heal" if name == "partition" else "")):
            before = mesh.spent()
            mesh.control((daemon, [verb, neighbor]) for daemon, neighbor in sessions)
            costs[event].append(mesh.spent_until_quiet(before))
    assert mesh.routes() == routes, "routes were lost"
    print(f"{title}: {memory:.1f} MiB a daemon, {routes} routes", *(
        f"{event} {statistics.median(cost.cpu_s for cost in costs[event]):.2f} CPU s "
        f"{statistics.median(cost.megabytes for cost in costs[event]):.1f} MB"
        for event in ("carrier", "large", "partition", "heal")), sep="; ", flush=True)


def play_churn(mesh: Mesh, options: argparse.Namespace) -> None:
    churn = Churn(mesh.origins, options.seed)
    before, started = mesh.spent(), time.monotonic()
    for step in range(STEPS):
        churn.step(options.changes // STEPS)
        mesh.follow_origins()
        time.sleep(max(0, started + (step + 1) * 60 * options.minutes / STEPS - time.monotonic()))
    churn.end_flaps()
    mesh.follow_origins()
    time.sleep(options.rest)
    cost = mesh.spent_until_quiet(before)
    print(f"churn: {cost.cpu_s:.0f} CPU s, {cost.megabytes:.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Repairs when fresh, and after churn.")
    parser.add_argument("programs", type=Path, help="a build's bin folder")
    parser.add_argument("--routers", type=int, default=100)
    parser.add_argument("--prefixes", type=int, default=900_000)
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--policy", nargs="*", choices=POLICIES, default=[])
    parser.add_argument("--changes", type=int, default=36_000, help="0 for no churn")
    parser.add_argument("--minutes", type=float, default=60, help="that the churn takes")
    parser.add_argument("--rest", type=float, default=0, help="seconds before the repairs")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    enter_user_namespace()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([options.programs / "kestrel-lab", "generate", folder, *(
            f"--routers {options.routers} --members {options.routers * 2 // 3} "
            f"--prefixes {options.prefixes} --seed {options.seed} --set-size 6.5 --heavy-tail "
            "--ipv6 0.2 --multi-origin 0.02 --cut partition,carrier,large").split()], check=True)
        mesh = Mesh(folder, options.programs.resolve(), options.policy)
        mesh.start(cleanup)
        cost = mesh.spent_until_quiet(Cost(0, 0))
        print(f"cold start: {cost.cpu_s:.1f} CPU s, {cost.megabytes:.0f} MB", flush=True)
        time.sleep(options.rest)
        report_repairs(mesh, "fresh", options.repeats)
        if options.changes > 0:
            print(f"before churn: {mesh.mebibytes_a_daemon():.1f} MiB a daemon", flush=True)
            play_churn(mesh, options)
            report_repairs(mesh, "after churn", options.repeats)
            print(f"at the end: {mesh.mebibytes_a_daemon():.1f} MiB a daemon")


main()
