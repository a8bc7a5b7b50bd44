"""One router under a large load: PYTHONPATH=tests/system:bench python3 -m large --help

Each step prints a JSON line. A wrong route at a checked receiver, or a lost session, fails the run.
"""

import argparse
from pathlib import Path

from exchange.rig import large_network
from harness.network import enter_user_namespace

from .load import Load

STEPS = ("resend", "drop", "return", "replay", "export", "import", "rpki", "queries")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="keeps the generated files for the next run")
    add("kind", choices=["transit", "reflector", "server"])
    add("--data", type=Path, help="has prefixes.txt.gz and mrt/, for the real table")
    add("--prefixes", type=int, default=900_000, help="of a made-up table, without --data")
    add("--share", type=float, default=1, help="of the table")
    add("--ipv6", action="store_true", help="the same table, moved to 2a01::/16")
    add("--feeds", type=int, default=4, help="for a server, its clients")
    add("--clients", type=int, default=0, help="neighbors that only receive")
    add("--rules", choices=["none", "filter", "prefix", "community", "tag"], default="none",
        help="each receiver's own export rule. It rejects one AS, some prefixes or one community, "
             "or adds a community")
    add("--add-path", action="store_true")
    add("--own-address", action="store_true", help="each receiver has a next hop of its own")
    add("--stagger", type=float, default=0, help="the receivers call over so many seconds")
    add("--collector", action="store_true",
        help="the feeds are only stored, and `action` is the time until all are counted")
    add("--fib", action="store_true")
    add("--steps", nargs="*", choices=STEPS, default=[])
    add("--laps", type=int, default=20, help="of the replay")
    add("--checked", type=int, default=8, help="receivers")
    add("--probes", type=float, default=20, help="unrelated changes a second")
    add("--hold", type=int, help="by default, the router's own")
    add("--limit", type=float, default=150, help="seconds for each step")
    add("--gib", type=float, default=12, help="a router that holds more is stopped")
    add("--cores", help="the router's, as for taskset")
    add("--their-cores", help="the neighbors'")
    add("--threads", type=int, default=4, help="the neighbors'")
    add("--bird", type=Path, help="run this BIRD 3 in place of Kestrel")
    add("--bird-threads", type=int, default=4)
    add("--frr", type=Path, help="run this bgpd in place of Kestrel")
    add("--profile", metavar="STEP", help="write perf.data in the folder")
    options = parser.parse_args()
    steps = set(options.steps)
    if "rpki" in steps and ("replay" in steps or options.ipv6):
        parser.error("the model validates neither replayed nor IPv6 routes")
    if options.collector and steps - {"queries"}:
        parser.error("a collector sends no routes, so its only step is queries")
    if "replay" in steps and not options.data:
        parser.error("replay needs --data")
    if (options.bird or options.frr) and (
            options.ipv6 or options.add_path or options.collector or options.fib
            or options.rules in ("prefix", "community")
            or steps & {"export", "import", "rpki", "queries"}):
        parser.error("other makes get only IPv4, the rules filter and tag, and no commands")
    return options


def main() -> None:
    options = parse_options()
    enter_user_namespace()
    with large_network() as network:
        load = Load(network, options)
        load.start()
        load.load()
        for name in options.steps:
            load.take_step(name)


main()
