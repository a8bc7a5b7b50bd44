"""Keepalives go on while the routing thread is held up in a send call that has taken no byte."""

import re
import time

import pytest

from harness import tables, wire
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread, run_to_send
from harness.waiting import wait_equal, wait_for

ROUTES = 30_000


def received(reader: Speaker) -> int:
    figures = reader.host.run("ss", "-Htni", "state", "established")
    return int(re.findall(r"bytes_received:(\d+)", figures)[0])


def written(kestrel: Kestrel) -> int:
    figures = kestrel.host.run("ss", "-Htni", "state", "established")
    return int(figures.split()[1]) + int(re.findall(r"bytes_acked:(\d+)", figures)[0])


@pytest.mark.parametrize("size", [wire.HEADER_SIZE, 4000], ids=["keepalive", "table"])
def test_stalled_before_a_send(network: Network, size: int) -> None:
    """The second thread is due 2 s after the call, and gives up on a stuck one after 4 s."""
    kestrel = Kestrel(network, hold_time=4, originate=list(map(tables.prefix, range(ROUTES))))
    reader = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, reader)
    wait_equal(lambda: len(reader.routes()), ROUTES)
    kestrel.wait_settled()

    with frozen_thread(kestrel.process.pid, "kestreld"):
        if size > wire.HEADER_SIZE:
            reader.send(wire.route_refresh(4))
        run_to_send(kestrel.process.pid, size)
        before = received(reader)
        wait_for(lambda: received(reader) > before, "a keepalive")

    kestrel.ctl("announce", "192.0.2.0/24")
    wait_equal(lambda: len(reader.routes()), ROUTES + 1)
    kestrel.assert_never_reset(reader)


def test_stalled_before_the_rest_of_a_message(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=4, originate_file="own")
    kestrel.host.write("own", "".join(f"{tables.prefix(n)}\n" for n in range(10 * ROUTES)))
    reader = Speaker(network, 64501).attach(kestrel, "customer")
    reader.receive_buffer = 4096
    reader.reading.clear()
    start_with(kestrel, reader)
    wait_for(lambda: "persist" in kestrel.host.run("ss", "-Htno"), "a closed window")

    with frozen_thread(kestrel.process.pid, "kestreld"):
        reader.reading.set()
        run_to_send(kestrel.process.pid, wire.HEADER_SIZE)
        wait_for(lambda: "notsent" not in kestrel.host.run("ss", "-Htni"), "an empty socket")
        before = received(reader)
        time.sleep(4)
        assert received(reader) > before, "it was silent for a hold time"

    wait_equal(lambda: len(reader.routes()), 10 * ROUTES)
    kestrel.assert_never_reset(reader)


@pytest.mark.parametrize("has_probed", [False, True], ids=["probe", "message after a probe"])
def test_stalled_around_a_probe(network: Network, has_probed: bool) -> None:
    kestrel = Kestrel(network, hold_time=4)
    reader = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, reader)

    with frozen_thread(kestrel.process.pid, "kestreld"):
        with dropping(reader.host, "meta l4proto tcp", "output"):
            run_to_send(kestrel.process.pid, 1, 1)
        if has_probed:
            run_to_send(kestrel.process.pid, 2)
        before = written(kestrel)
        wait_for(lambda: written(kestrel) >= before + wire.HEADER_SIZE, "a keepalive", patience=8)

    kestrel.ctl("announce", "192.0.2.0/24")
    reader.wait_route("192.0.2.0/24")
    kestrel.assert_never_reset(reader)
