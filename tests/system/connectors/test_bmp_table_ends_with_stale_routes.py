"""After a neighbor's graceful restart, BMP withdraws its stale routes before End-of-RIB."""

import socket
from collections.abc import Iterator
from typing import BinaryIO

import pytest

from harness import tables, wire
from harness.border import end_table
from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import PATIENCE, wait_equal

ROUTE_MONITORING, PEER_UP = 0, 3


def sizes_of_next_table(stream: BinaryIO, held: set[str] | None = None) -> Iterator[int]:
    """After each message, from Peer Up or from `held` to End-of-RIB."""
    while header := stream.read(6):
        body = stream.read(wire.number(header[1:5]) - 6)
        if header[5] == PEER_UP:
            held = set()
            yield 0
        elif header[5] == ROUTE_MONITORING and held is not None:
            update = wire.parse_update(body[42 + wire.HEADER_SIZE:])
            if update == wire.Update():
                return
            held.difference_update(update.withdrawn)
            held.update(update.announced)
            yield len(held)


def routes_at_end_of_rib(network: Network, helps: bool) -> int:
    kestrel = Kestrel(network) if helps else Kestrel(network, graceful_restart=False)
    kestrel.more_config = '[bmp]\ncollectors = "127.0.0.1:1790"'
    with kestrel.host.entered():
        listener = network.enter_context(socket.create_server(("127.0.0.1", 1790)))
    neighbor = GracefulSpeaker(network, 64501, kestrel, "provider")
    table = tables.announcements(neighbor, range(200_000), per_set=2)  # a pause would end it
    start_with(kestrel, neighbor)
    collector = network.enter_context(listener.accept()[0])
    collector.settimeout(PATIENCE)
    stream = network.enter_context(collector.makefile("rb"))
    neighbor.send(table)
    end_table(neighbor)
    wait_equal(lambda: kestrel.neighbor(neighbor)["received"], 200_000)
    assert list(sizes_of_next_table(stream))[-1] == 200_000
    neighbor.disconnect()
    wait_equal(lambda: kestrel.summary()["established"], 0)
    neighbor.come_back(kestrel)
    sizes = sizes_of_next_table(stream)
    assert (200_000 if helps else 0) in sizes  # the collector has caught up
    neighbor.send_table(tables.prefix(0))
    size = list(sizes)[-1]
    collector.settimeout(1)
    with pytest.raises(TimeoutError):  # the table stays so until the stream falls silent
        for _ in range(2):
            assert all(later == 1 for later in sizes_of_next_table(stream, {tables.prefix(0)}))
    return size


def test_bmp_table_ends_with_stale_routes(network: Network) -> None:
    assert routes_at_end_of_rib(network, helps=True) == 1


def test_bmp_table_ends_with_stale_routes_control(network: Network) -> None:
    assert routes_at_end_of_rib(network, helps=False) == 1
