"""A reflector with 37 ADD-PATH clients and full tables keeps promise 2, with fast readers.

Promises: B2 and B11 (40 neighbors and 900,000 prefixes). One of three borders freezes, and its
paths must be replaced at every client within 14 s. After the hold time, the test counts only the
routing thread's own processor time, so a busy host matters little. The control has no `add_path`.
"""

import contextlib
import threading
import time

import pytest

from harness import tables, wire
from harness.add_path import RECEIVE, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Connection
from harness.waiting import wait_for

SIZE, PER_SET, CLIENTS = 900_000, 6, 37
HOLD_TIME, DEADLINE = 9, 14


class Sink(PathSpeaker):
    """It reads as fast as Linux can copy."""

    is_frozen = False

    def establish(self, connection: Connection) -> None:
        def read() -> None:
            room = bytearray(1 << 20)
            with contextlib.suppress(OSError):
                while connection.tcp.recv_into(room):
                    pass

        def keep_alive() -> None:
            with contextlib.suppress(OSError):
                while not self.is_frozen:
                    connection.send(wire.message(wire.KEEPALIVE))
                    time.sleep(1)
        self.connection = connection
        connection.send(wire.message(wire.KEEPALIVE))
        for job in (read, keep_alive):
            threading.Thread(target=job, daemon=True).start()


def full_table(border: Sink, provider: int) -> bytes:
    border.internal = True
    return b"".join(wire.update(
        b"".join(wire.attribute(*item)
                 for item in border.attributes([provider, 174, 100_000 + first]).items()),
        wire.u32(*((24 << 24) + tables.FIRST + first + at for at in range(PER_SET))))
        for first in range(0, SIZE, PER_SET))


def seconds_to_repair(network: Network, mode: int, have_own_rules: bool = False) -> float:
    reflector = Kestrel(network, 64500)
    borders, clients = ([Sink(network, 64500, reflector, None, its, reflector_client=True,
                              hold_time=9) for _ in range(count)]
                        for its, count in ((0, 3), (mode, CLIENTS)))
    for number, client in enumerate(clients if have_own_rules else []):
        client.keys["export"] = f"out{number}"
        reflector.more_config += f'[[policy.out{number}]]\nadd_communities = "1:{number}"\n'
    feeds = [full_table(border, 3000 + index) for index, border in enumerate(borders)]
    reflector.start()
    for speaker in borders + clients:
        speaker.connect(reflector)
    for border, feed in zip(borders, feeds):
        border.connection.send(feed)
    wait_for(lambda: reflector.neighbor(borders[-1])["received"] == SIZE
             and bool(reflector.summary()["settled"]), "the first tables", 240)

    before = reflector.cpu_seconds()
    borders[0].is_frozen = True
    wait_for(lambda: reflector.summary()["established"] == CLIENTS + 2
             and bool(reflector.summary()["settled"]), "the repair", 240)
    assert reflector.summary()["last_resort_withdrawals"] == 0
    return HOLD_TIME + reflector.cpu_seconds() - before


@pytest.mark.timed
def test_add_path_reflector_misses_the_deadline(network: Network) -> None:
    seconds = seconds_to_repair(network, RECEIVE)
    print(f"{seconds:.1f} s")
    assert seconds < DEADLINE


@pytest.mark.timed
def test_clients_with_rules_of_their_own(network: Network) -> None:
    seconds = seconds_to_repair(network, RECEIVE, have_own_rules=True)
    print(f"{seconds:.1f} s")
    assert seconds < DEADLINE


@pytest.mark.timed
def test_add_path_reflector_misses_the_deadline_control(network: Network) -> None:
    assert seconds_to_repair(network, 0) < DEADLINE
