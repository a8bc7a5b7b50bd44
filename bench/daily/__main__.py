"""Daily work with a full table: PYTHONPATH=tests/system:bench python3 -m daily --help"""

import argparse
import itertools
from pathlib import Path

from forwarding.testbed import Table, logs_only_on_failure, write_prefixes
from harness.kestrel import Kestrel
from harness.network import Network, enter_user_namespace
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import bird_session
from harness.waiting import wait_equal

from .settings import measure_rule, measure_source
from .subject import Figures, bird_control, kestrel_control, milliseconds_of


def measure_queries(size: int, bird: Path | None) -> Figures:
    addresses = Table.of_size(size).all()
    prefix = f"{addresses[size // 2]}/28"
    with Network() as network:
        subject = Kestrel(network, route_groups=False)
        feeder, *callers = (Kestrel(network, asn) for asn in (64501, 64502, 64502))
        feeder.settings["originate_file"] = str(write_prefixes(feeder.host, addresses))
        read_only = subject.host.folder / "read-only"
        if bird:
            feeding = bird_session(subject.asn, feeder.address, feeder.asn, "passive;")
            calling = bird_session(subject.asn, "range 10.0.0.0/24", 64502)
            control = bird_control(bird, subject, feeding + calling)
        else:
            subject.add_neighbor(feeder, "customer")
            subject.neighbors.append(
                {"range": "10.0.0.0/24", "asn": 64502, "relationship": "customer"})
            subject.settings["read_only_control"] = str(read_only)
            control = kestrel_control(subject)
        # The first caller shows that the table is in, and the second is timed.
        for router in (feeder, *callers):
            router.add_neighbor(subject, "provider")
            router.start()
            wait_equal(lambda: router.summary()["routes"], size)
        late = callers[-1]
        figures = {"a caller from the range has the table": (
            late.summary()["last_change_ns"] - late.neighbor(subject)["last_up_ns"]) / 1e6}
        figures["one route with its age"] = milliseconds_of([*control, "show", "route", prefix])
        figures["all routes with their ages"] = milliseconds_of(
            [*control, "show", "route" if bird else "routes"], trials=1)
        if not bird:
            figures["one route, by the read-only socket"] = milliseconds_of(
                [KESTRELCTL, "--socket", read_only, "show", "route", prefix])
            feeder.kill()
            wait_equal(lambda: late.summary()["routes"], 0)
            figures["history, after the table is lost"] = milliseconds_of(
                [*control, "history", prefix])
            loss = subject.query("history", prefix)[-1]
            assert (loss["cause"], loss["prefixes"]) == ("session_lost", size), loss
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routes", type=int, default=900_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--routers", nargs="+", default=["kestrel", "/usr/sbin/bird"],
                        help="kestrel, or the path of a BIRD")
    options = parser.parse_args()
    enter_user_namespace()
    times: dict[tuple[str, str], list[float]] = {}
    for _, router in itertools.product(range(options.runs), options.routers):
        bird = None if router == "kestrel" else Path(router)
        figures = {"a program that does nothing": milliseconds_of(["/bin/true"])}
        for measure in (measure_queries, measure_rule, measure_source):
            with logs_only_on_failure():
                figures |= measure(options.routes, bird)
        for name, time in figures.items():
            times.setdefault((name, router), []).append(time)
    for (name, router), runs in sorted(times.items()):
        print(f"| {name} | {router} | {', '.join(f'{time:.2f}' for time in runs)} ms |")


main()
