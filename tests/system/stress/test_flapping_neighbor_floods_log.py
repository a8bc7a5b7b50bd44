"""One neighbor's malformed UPDATEs get 10 lines and then one every 10 s, also those that reset its
session, and cost no other neighbor its lines."""

import contextlib
import threading
import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

KEEPALIVE = wire.message(wire.KEEPALIVE)
OVERRUNS = wire.message(wire.UPDATE, b"\xff\xff\0\0")


def log_beside_a_faulty_neighbor(network: Network, resets: bool) -> None:
    kestrel = Kestrel(network)
    faulty = Speaker(network, 64501).attach(kestrel, "peer")
    others = [Speaker(network, 64502 + number).attach(kestrel, "peer") for number in range(5)]
    start_with(kestrel, *others)
    end = time.monotonic() + 8

    def send_faults() -> None:
        if not resets:
            faulty.connect(kestrel)
        while time.monotonic() < end:
            if not resets:
                faulty.announce("192.0.2.0/24", more={wire.ORIGIN: b"\7"})
                continue
            connection = faulty.dial(kestrel)
            with contextlib.suppress(OSError):
                connection.send(faulty.open_message() + KEEPALIVE + OVERRUNS)
                connection.ending()
            connection.close()
    sender = threading.Thread(target=send_faults)
    sender.start()
    time.sleep(6)
    for other in others:
        other.disconnect()
    sender.join()

    log = kestrel.log()
    told = sum(f"{other.address}: down" in log for other in others)
    lines = log.count(f"neighbor {faulty.address}:")
    assert told == len(others) and lines < 30, f"{told} of 5 losses logged; {lines} faulty lines"


def test_flapping_neighbor_floods_log(network: Network) -> None:
    log_beside_a_faulty_neighbor(network, resets=True)


def test_flapping_neighbor_floods_log_control(network: Network) -> None:
    log_beside_a_faulty_neighbor(network, resets=False)


def test_the_last_word_on_a_session_that_stays_up_is_established(network: Network) -> None:
    kestrel = Kestrel(network)
    flapping = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, flapping)
    for _ in range(12):
        flapping.disconnect()
        wait_for(lambda: bool(kestrel.neighbor(flapping)["state"] != "established"), "the loss")
        flapping.connect(kestrel)
        kestrel.wait_established(flapping)
    wait_for(lambda: "established" in kestrel.log().splitlines()[-1], "the line")
