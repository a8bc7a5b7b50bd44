"""PYTHONPATH=tests/system:bench python3 -m origination --help"""

import argparse
import contextlib
import itertools
import os
import time

from forwarding.testbed import kernel_route_count, logs_only_on_failure
from harness import tables, wire
from harness.border import end_table
from harness.network import Network, enter_user_namespace
from harness.waiting import PATIENCE, wait_for

from . import floor
from .stopwatch import Act, address_changer, milliseconds_to_follow, run_program
from .subjects import ADDRESS, SERVICE, TARGET, BirdSubject, KestrelSubject, Subject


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

    def follow(prefix: str, act: Act) -> list[float]:
        def check(is_wanted: bool) -> None:
            wait_for(lambda: (prefix in provider.session.routes) == is_wanted, "it to follow")
        return milliseconds_to_follow(provider.host, prefix, act, check)

    values = victim.attributes() | {wire.COMMUNITIES: wire.u16(65535, 666)}
    attributes = b"".join(wire.attribute(*item) for item in values.items())
    updates = {True: wire.update(attributes, wire.nlri([TARGET])), False: wire.withdrawal([TARGET])}
    blackhole = follow(TARGET, lambda is_wanted: victim.send(updates[is_wanted]))
    with open(os.devnull, "w") as nowhere:
        command = follow(SERVICE, lambda is_wanted: run_program(
            subject.health_check_command(is_wanted), nowhere.fileno()))
    address = follow(ADDRESS, address_changer(host, ADDRESS))
    return [*blackhole, *command, *address, milliseconds_to_send_table(subject, routes)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="origination")
    parser.add_argument("--routes", type=int, default=900_000)
    parser.add_argument("--core", type=int, default=0, help="the one that each router runs on")
    parser.add_argument("--routers", nargs="+", default=["floor", "kestrel", "/usr/sbin/bird"],
                        help="floor, kestrel, or the path of a BIRD")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    enter_user_namespace()
    print("| ms | blackhole | lifted | announce | withdraw | address added | removed | local_as |")
    pinned = ["taskset", "--cpu-list", str(options.core)]
    for _, name in itertools.product(range(options.runs), options.routers):
        with logs_only_on_failure(), Network() as network:
            if name == "floor":
                times = floor.measure(network, pinned)
            else:
                times = measure(KestrelSubject(network, pinned) if name == "kestrel"
                                else BirdSubject(network, pinned, name), options.routes)
        print("|", " | ".join([name, *(f"{each:.2f}" for each in times)]), "|", flush=True)


main()
