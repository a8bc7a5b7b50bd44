"""PYTHONPATH=tests/system:bench python3 -m origination --help"""

import argparse
import contextlib
import statistics
import time
from collections.abc import Callable

from forwarding.testbed import kernel_route_count, logs_only_on_failure
from harness import tables, wire
from harness.border import end_table
from harness.network import Network, enter_user_namespace
from harness.waiting import PATIENCE, wait_for

from .subjects import ADDRESS, SERVICE, TARGET, BirdSubject, KestrelSubject, Subject

TRIALS = 9
PAUSE = 0.3


def milliseconds_to_follow(subject: Subject, prefix: str,
                           act: Callable[[bool], None]) -> list[float]:
    """Medians, from the act until the provider gains the prefix, and until it loses it."""
    times: dict[bool, list[float]] = {True: [], False: []}
    for is_wanted in [True, False] * TRIALS:
        time.sleep(PAUSE)
        started = time.monotonic()
        act(is_wanted)
        while (prefix in subject.provider.session.routes) != is_wanted:
            assert time.monotonic() < started + PATIENCE, f"{prefix} did not follow"
            time.sleep(0.00005)
        times[is_wanted].append(1000 * (time.monotonic() - started))
    return [statistics.median(each) for each in times.values()]


def milliseconds_to_send_table(subject: Subject, routes: int) -> float:
    """From the reader's KEEPALIVE until the last UPDATE before a pause of 2 s."""
    connection = subject.reader.dial_until_greeted(subject.router)
    connection.send(subject.reader.open_message())
    connection.expect(wire.KEEPALIVE)
    connection.tcp.settimeout(2)
    started = last = time.monotonic()
    connection.send(wire.message(wire.KEEPALIVE))
    size = 0
    with contextlib.suppress(TimeoutError):
        while time.monotonic() < last + 2:
            if (received := len(connection.tcp.recv(1 << 20))) > wire.HEADER_SIZE:  # no KEEPALIVE
                size, last = size + received, time.monotonic()
    assert size > 4 * routes, "the table did not arrive"
    return 1000 * (last - started)


def measure(subject: Subject, routes: int) -> list[float]:
    host, provider, victim = subject.router.host, subject.provider, subject.victim
    subject.start()
    provider.connect(subject.router)
    victim.connect(subject.router)
    provider.send(tables.announcements(provider, range(routes), per_set=6))
    end_table(provider)
    end_table(victim)
    wait_for(lambda: kernel_route_count(host) >= routes, "the kernel to fill", 5 * PATIENCE)
    time.sleep(5)

    def set_address(is_wanted: bool) -> None:
        host.ip(f"address {'add' if is_wanted else 'delete'} {ADDRESS} dev lo")

    def set_blackhole(is_wanted: bool) -> None:
        if is_wanted:
            victim.announce(TARGET, more={wire.COMMUNITIES: wire.u16(65535, 666)})
        else:
            victim.withdraw(TARGET)

    blackhole = milliseconds_to_follow(subject, TARGET, set_blackhole)
    command = milliseconds_to_follow(subject, SERVICE, subject.set_service)
    table = milliseconds_to_send_table(subject, routes)
    return [*blackhole, *command, *milliseconds_to_follow(subject, ADDRESS, set_address), table]


def main() -> None:
    parser = argparse.ArgumentParser(prog="origination")
    parser.add_argument("--routes", type=int, default=900_000)
    parser.add_argument("--core", type=int, default=0, help="the one that each router runs on")
    parser.add_argument("--routers", nargs="+", default=["kestrel", "bird"],
                        help="kestrel, or the name or path of a BIRD")
    options = parser.parse_args()
    enter_user_namespace()
    print("| ms | blackhole | lifted | announce | withdraw | address added | removed | local_as |")
    for name in options.routers:
        with logs_only_on_failure(), Network() as network:
            subject = (KestrelSubject(network, options.core) if name == "kestrel"
                       else BirdSubject(network, options.core, name))
            times = measure(subject, options.routes)
        print("|", " | ".join([name, *(f"{each:.1f}" for each in times)]), "|", flush=True)


main()
