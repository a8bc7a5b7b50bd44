"""A large exchange: PYTHONPATH=tests/system:bench python3 -m exchange --help

Each step prints a JSON line. A wrong route at any neighbor, or a lost session, fails the run.
"""

import argparse
from pathlib import Path

from harness.network import enter_user_namespace

from . import route_server


def main() -> None:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("folder", type=Path, help="keeps the generated files for the next run")
    common.add_argument("--bird", type=Path, help="run this BIRD in place of Kestrel")
    common.add_argument("--threads", type=int, help="BIRD 3's")
    common.add_argument("--cores", help="the router's, as for taskset")
    common.add_argument("--neighbor-threads", type=int, default=2)
    common.add_argument("--hold", type=int, default=90)
    common.add_argument("--limit", type=int, default=300, help="seconds for each step")
    common.add_argument("--profile", metavar="STEP", help="write perf.data in the folder")
    parser = argparse.ArgumentParser(description=__doc__)
    kinds = parser.add_subparsers(required=True)
    route_server.add_options(kinds.add_parser("route-server", parents=[common]))
    options = parser.parse_args()
    enter_user_namespace()
    options.run(options)


main()
