"""Forwarding benchmarks: PYTHONPATH=tests/system:bench python3 -m forwarding --help"""

import argparse
import itertools

from harness.network import Network, enter_user_namespace

from . import bfd_load, failover, install, paths, withdrawal
from .subjects import BirdSubject, FrrSubject, KestrelSubject, Subject
from .testbed import Table, Testbed, logs_only_on_failure, set_sysctl


def make_subject(name: str, network: Network) -> Subject:
    if name == "kestrel":
        return KestrelSubject(network)
    return FrrSubject(network) if name == "frr" else BirdSubject(network, name)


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
                         help="kestrel, frr, or the name or path of a BIRD")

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

    command = commands.add_parser("bfd", help=bfd_load.__doc__)
    command.set_defaults(run=run_bfd)
    command.add_argument("--routes", type=int, default=900_000)
    command.add_argument("--neighbors", type=int, default=40)

    options = parser.parse_args()
    enter_user_namespace()
    options.run(options)


main()
