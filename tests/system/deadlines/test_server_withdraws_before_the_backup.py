"""A route server's client that was not reading gets the backup with no withdrawal first (bug 641).

Its socket is full when a member is lost, and stays so until the deadline of promise 2 has passed.
"""

import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

BACKED_UP, LONE = "192.0.2.0/24", "198.51.100.0/24"
FILLERS = 1500


@pytest.mark.parametrize("lost", [[BACKED_UP, LONE], [BACKED_UP]], ids=["trigger", "control"])
def test_server_withdraws_before_the_backup(network: Network, lost: list[str]) -> None:
    server = Kestrel(network, hold_time=90)
    first, second, reader = (Speaker(network, asn, hold_time=hold_time).attach(
        server, "route-server-client") for asn, hold_time in ((101, 3), (102, 90), (103, 90)))
    reader.receive_buffer = 4096
    start_with(server, first, second, reader)
    first.announce(*lost)
    second.announce(BACKED_UP, path=[102, 101])
    wait_equal(reader.routes, dict.fromkeys(lost, (101,)))

    reader.reading.clear()
    padding = b"".join(wire.u16(7, value) for value in range(400))
    for index in range(FILLERS):
        second.announce(tables.prefix(index),
                        more={wire.COMMUNITIES: padding + wire.u16(102, index)})
    wait_equal(lambda: server.neighbor(second)["received"], FILLERS + 1)
    time.sleep(1)
    first.disconnect()
    time.sleep(9)
    assert server.neighbor(reader)["advertised"] < FILLERS, "its socket never filled"
    reader.reading.set()

    wait_equal(lambda: len(reader.routes()), FILLERS + 1)
    assert reader.routes()[BACKED_UP] == (102, 101)
    assert not any(BACKED_UP in update.withdrawn for update in reader.session.updates)
