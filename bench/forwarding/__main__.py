"""Forwarding benchmarks: PYTHONPATH=tests/system:bench python3 -m forwarding --help"""

import argparse
import gc
import itertools
from collections.abc import Callable
from pathlib import Path

from harness import origins
from harness.isp import FullIsp
from harness.network import Network, enter_user_namespace
from harness.peers.frr_suite import DEBIAN_FRR

from . import bfd_load, distant, failover, farm, install, other_make, paths, withdrawal
from .subjects import BirdSubject, FrrSubject, KestrelSubject, Subject
from .testbed import Table, Testbed, logs_only_on_failure, set_sysctl

ROUTERS = "kestrel, frr, the folder of another FRR's daemons, or the name or path of a BIRD"


def make_subject(name: str, network: Network) -> Subject:
    if name == "kestrel":
        return KestrelSubject(network)
    if name == "frr":
        return FrrSubject(network, DEBIAN_FRR)
    return FrrSubject(network, Path(name)) if Path(name).is_dir() else BirdSubject(network, name)


def run_failover(options: argparse.Namespace) -> None:
    print("| routes | fault | compat mode | router | with a backup, ms | without, ms |")
    print("| --- | --- | --- | --- | --- | --- |")
    for size, fault, mode, name in itertools.product(options.routes, options.faults,
                                                     options.compat_modes, options.routers):
        table = Table.of_size(size)
        losses = []
        for _ in range(options.runs):
            with logs_only_on_failure(), Network() as network:
                subject = make_subject(name, network)
                set_sysctl(subject.host, "net.ipv4.nexthop_compat_mode", mode)
                testbed = Testbed(network, subject.host, table)
                failover.load(subject, testbed, table)
                losses.append(failover.measure(subject, testbed, table, fault))
        backed = ", ".join(f"{loss.backed_ms:.0f}" for loss in losses)
        unbacked = ", ".join(f"{loss.unbacked_ms:.0f}" for loss in losses)
        print(f"| {size} | {fault} | {mode} | {name} | {backed} | {unbacked} |", flush=True)


def run_install(options: argparse.Namespace) -> None:
    table = Table.of_size(options.routes)
    for _ in range(options.runs):
        with logs_only_on_failure():
            bare, kestrel = install.bare_seconds(table), install.kestrel_seconds(table)
        print(f"bare {bare:.2f} s, kestrel {kestrel:.2f} s, ratio {kestrel / bare:.2f}", flush=True)


def run_paths(options: argparse.Namespace) -> None:
    for _, name in itertools.product(range(options.runs), options.routers):
        with logs_only_on_failure(), Network() as network:
            subject = KestrelSubject(network) if name == "kestrel" else BirdSubject(network, name)
            result = options.measure(network, subject, options.routes)
        print(name, result, flush=True)


def run_bfd(options: argparse.Namespace) -> None:
    table = Table.of_size(options.routes)
    for _ in range(options.runs):
        with logs_only_on_failure():
            result = bfd_load.measure(table, options.neighbors)
        print(result, flush=True)


def run_withdrawal(options: argparse.Namespace) -> None:
    for _ in range(options.runs):
        with logs_only_on_failure():
            result = withdrawal.measure(options.routes)
        print(result, flush=True)


def run_farm(options: argparse.Namespace) -> None:
    for _ in range(options.runs):
        with logs_only_on_failure(), Network() as network:
            filled, left, returned = farm.measure(network)
        print(f"all come {filled:.1f} s, one withdraws {left:.1f} s, it returns {returned:.1f} s",
              flush=True)


Runs = list[origins.Run]


def lose_distant_link(options: argparse.Namespace, runs: Runs) -> str:
    longest = distant.measure(runs, options.version, not options.real, options.carrier_fib,
                              options.twice)
    return ", ".join(f"{fate} {seconds:.2f} s" for fate, seconds in sorted(longest.items()))


def lose_table(options: argparse.Namespace, runs: Runs) -> str:
    with Network() as network:
        moved, loaded = other_make.measure(
            network, make_subject(options.router, network), runs, options.version,
            2 if options.twice else 1, options.closes)
    return f"{options.router} moved in {moved:.3f} s, after loading for {loaded:.0f} s"


def lose_transits(options: argparse.Namespace, runs: Runs) -> str:
    with Network() as network:
        isp = FullIsp(network, runs, options.version, not options.no_bfd)
        drained = isp.watch(lambda: isp.drain(1))
        isp.restore(1)
        cut = isp.watch(lambda: isp.cut(1))
    return ", ".join(f"{name} {outage.seconds:.2f} s ({outage.expired} circled)"
                     for name, outage in (("drain", drained), ("cut", cut)))


def run_losses(options: argparse.Namespace) -> None:
    runs = (origins.recorded(options.real, options.version) if options.real
            else origins.generated(options.routes, options.version))
    gc.disable()  # collecting among a full table's objects would silence the speakers
    for _ in range(options.runs):
        with logs_only_on_failure():
            result = options.measure(options, runs)
        print(f"{origins.size_of(runs)} IPv{options.version} routes: {result}", flush=True)


def add_losses(command: argparse.ArgumentParser,
               measure: Callable[[argparse.Namespace, Runs], str]) -> argparse.ArgumentParser:
    command.set_defaults(run=run_losses, measure=measure)
    command.add_argument("--routes", type=int, default=900_000)
    command.add_argument("--version", type=int, choices=[4, 6], default=4)
    command.add_argument("--real", type=Path, metavar="MRT", help="take the table from this file")
    return command


def main() -> None:
    parser = argparse.ArgumentParser(prog="forwarding")
    parser.add_argument("--runs", type=int, default=3)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("failover", help=failover.__doc__)
    command.set_defaults(run=run_failover)
    command.add_argument("--routes", type=int, nargs="+", default=[90_000, 900_000])
    command.add_argument("--faults", nargs="+", choices=["silence", "carrier"],
                         default=["silence", "carrier"])
    command.add_argument("--compat-modes", type=int, nargs="+", choices=[0, 1], default=[1, 0])
    command.add_argument("--routers", nargs="+", default=["kestrel", "bird", "frr"],
                         help=ROUTERS)

    command = add_losses(commands.add_parser("distant", help="a link further away is cut"),
                         lose_distant_link)
    command.add_argument("--carrier-fib", action="store_true",
                         help="the router at the link writes to the shared kernel too")
    command.add_argument("--twice", action="store_true", help="cut another link 1 s later")

    command = add_losses(commands.add_parser("other-make", help=other_make.__doc__), lose_table)
    command.add_argument("--router", default="kestrel", help=ROUTERS)
    command.add_argument("--twice", action="store_true", help="the next provider follows 1 s later")
    command.add_argument("--closes", action="store_true", help="it closes its session instead")

    command = add_losses(commands.add_parser("isp", help="examples/isp loses a transit"),
                         lose_transits)
    command.add_argument("--no-bfd", action="store_true", help="the transits run none")

    command = commands.add_parser("install", help=install.__doc__)
    command.set_defaults(run=run_install)
    command.add_argument("--routes", type=int, default=900_000)

    command = commands.add_parser("withdrawal", help=withdrawal.__doc__)
    command.set_defaults(run=run_withdrawal)
    command.add_argument("--routes", type=int, default=900_000)

    for name, measure in (("multipath", paths.multipath), ("cost", paths.cost_change)):
        command = commands.add_parser(name, help=measure.__doc__)
        command.set_defaults(run=run_paths, measure=measure)
        command.add_argument("--routes", type=int, default=900_000)
        command.add_argument("--routers", nargs="+", default=["kestrel", "bird"],
                             help="kestrel, or the name or path of a BIRD")

    commands.add_parser("farm", help=farm.__doc__).set_defaults(run=run_farm)

    command = commands.add_parser("bfd", help=bfd_load.__doc__)
    command.set_defaults(run=run_bfd)
    command.add_argument("--routes", type=int, default=900_000)
    command.add_argument("--neighbors", type=int, default=40)

    options = parser.parse_args()
    enter_user_namespace()
    options.run(options)


main()
