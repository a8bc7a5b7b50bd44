"""Benchmarks of suspect links: PYTHONPATH=tests/system:bench python3 -m links --help"""

import argparse
import json
import statistics

from forwarding.testbed import logs_only_on_failure
from harness.network import enter_user_namespace

from . import blips, calm, cost, cuts


def path_of(options: argparse.Namespace) -> tuple[float, float]:
    return options.round_trip_ms / 1000, options.loss_percent / 100


def spread(seconds: list[float]) -> str:
    return f"median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s"


def run_cuts(options: argparse.Namespace) -> None:
    with logs_only_on_failure():
        outcomes = [cuts.measure(options.neighbor, options.routes, path_of(options),
                                 set(options.directions), options.seconds)
                    for _ in range(options.runs)]
    print(f"suspect: {spread([each.suspect for each in outcomes])};",
          f"out of use: {spread([each.out_of_use for each in outcomes])};",
          f"back in use: {spread([each.back_in_use for each in outcomes])};",
          f"{sum(each.resets for each in outcomes)} resets,",
          f"{sum(each.updates_sent_again for each in outcomes)} UPDATEs sent again")


def run_blips(options: argparse.Namespace) -> None:
    with logs_only_on_failure():
        loss = blips.measure(options.make, options.length, options.period, options.seconds)
    print(f"in {options.seconds:.0f} s: dark for {loss.dark:.1f} s, lost {loss.lost:.1f} s")


def run_calm(options: argparse.Namespace) -> None:
    with logs_only_on_failure():
        count, stall = calm.false_suspicions(options.links, options.seconds, path_of(options),
                                             not options.without_bfd, options.routes)
    print(f"{count} false suspicions in {options.links * options.seconds / 3600:.1f} link-hours;",
          f"the fiber stalled for {stall:.2f} s at most")


def run_cost(options: argparse.Namespace) -> None:
    with logs_only_on_failure():
        result = cost.measure(options.keys)
    print(result)


def main() -> None:
    parser = argparse.ArgumentParser(prog="links")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--routes", type=int, default=0)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("cut", help=cuts.__doc__)
    command.set_defaults(run=run_cuts)
    command.add_argument("--runs", type=int, default=20)
    command.add_argument("--seconds", type=float, default=3)
    command.add_argument("--neighbor", choices=cuts.NEIGHBORS, default="kestrel")
    command.add_argument("--directions", nargs="+", choices=["in", "out"], default=["in", "out"],
                         help="as the provider sees them")

    command = commands.add_parser("blips", help=blips.__doc__)
    command.set_defaults(run=run_blips)
    command.add_argument("--make", choices=blips.MAKES, default="kestrel", help="of both ends")
    command.add_argument("--length", type=float, default=2, help="of a blip, in seconds")
    command.add_argument("--period", type=float, default=6, help="from one's start to the next's")
    command.add_argument("--seconds", type=float, default=120)

    command = commands.add_parser("calm", help=calm.__doc__)
    command.set_defaults(run=run_calm)
    command.add_argument("--links", type=int, default=200)
    command.add_argument("--seconds", type=float, default=180)
    command.add_argument("--without-bfd", action="store_true")

    command = commands.add_parser("cost", help=cost.__doc__)
    command.set_defaults(run=run_cost)
    command.add_argument("--keys", type=json.loads, default={}, help="for every neighbor, in JSON")

    options = parser.parse_args()
    enter_user_namespace()
    options.run(options)


main()
