"""Ranges, ages and history with a full table: PYTHONPATH=tests/system:bench python3 -m daily"""

import argparse
import statistics
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from forwarding.testbed import Table, logs_only_on_failure, write_prefixes
from harness.kestrel import Kestrel
from harness.network import Network, enter_user_namespace
from harness.paths import KESTRELCTL
from harness.waiting import wait_equal, wait_for

Figures = dict[str, float]


def milliseconds_of(command: Sequence[str | Path]) -> float:
    started = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return 1000 * (time.monotonic() - started)


def start_bird(program: Path, place: Kestrel, feeder: Kestrel) -> list[str | Path]:
    config = place.host.write("bird.conf", f"""
        router id {place.id};
        protocol device {{}}
        template bgp base {{ local as {place.asn}; ipv4 {{ import all; export all; }}; }}
        protocol bgp from base {{ neighbor {feeder.address} as {feeder.asn}; passive; }}
        protocol bgp from base {{ neighbor range 10.0.0.0/24 as 64502; }}""")
    place.host.start([program, "-f", "-c", config, "-s", "control"])
    wait_for(place.socket.exists, "BIRD to start")
    return [program.with_name("birdc"), "-s", place.socket]


def measure(size: int, bird: Path | None) -> Figures:
    addresses = Table.of_size(size).all()
    prefix = f"{addresses[size // 2]}/28"
    with Network() as network:
        subject = Kestrel(network, route_groups=False)
        feeder, *callers = (Kestrel(network, asn) for asn in (64501, 64502, 64502))
        feeder.settings["originate_file"] = str(write_prefixes(feeder.host, addresses))
        control: list[str | Path] = [KESTRELCTL, "--socket", subject.socket]
        if bird:
            control = start_bird(bird, subject, feeder)
        else:
            subject.add_neighbor(feeder, "customer")
            subject.neighbors.append(
                {"range": "10.0.0.0/24", "asn": 64502, "relationship": "customer"})
            subject.start()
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
            [*control, "show", "route" if bird else "routes"])
        if not bird:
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
    parser.add_argument("--bird", type=Path, help="measure this BIRD, and not Kestrel")
    options = parser.parse_args()
    enter_user_namespace()
    with logs_only_on_failure():
        runs = [measure(options.routes, options.bird) for _ in range(options.runs)]
    for name in runs[0]:
        times = [run[name] for run in runs]
        print(f"{name}: median {statistics.median(times):.1f} ms, "
              f"from {min(times):.1f} to {max(times):.1f}")


main()
