"""Keepalives go on while the routing thread is held up in a send call that has taken no byte."""

import re

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread, run_to_send
from harness.waiting import wait_equal, wait_for

ROUTES = 30_000


@pytest.mark.parametrize("size", [wire.HEADER_SIZE, 4000], ids=["keepalive", "table"])
def test_stalled_before_a_send(network: Network, size: int) -> None:
    """The second thread is due 2 s after the call, and gives up on a stuck one after 4 s."""
    kestrel = Kestrel(network, hold_time=4, originate=list(map(tables.prefix, range(ROUTES))))
    reader = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, reader)
    wait_equal(lambda: len(reader.routes()), ROUTES)
    kestrel.wait_settled()

    def received() -> int:
        figures = reader.host.run("ss", "-Htni", "state", "established")
        return int(re.findall(r"bytes_received:(\d+)", figures)[0])

    with frozen_thread(kestrel.process.pid, "kestreld"):
        if size > wire.HEADER_SIZE:
            reader.send(wire.route_refresh(4))
        run_to_send(kestrel.process.pid, size)
        before = received()
        wait_for(lambda: received() > before, "a keepalive")

    kestrel.ctl("announce", "192.0.2.0/24")
    wait_equal(lambda: len(reader.routes()), ROUTES + 1)
    kestrel.assert_never_reset(reader)
