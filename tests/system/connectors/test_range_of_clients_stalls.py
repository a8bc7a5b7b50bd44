"""Forgetting a range's absent route-server clients ends no other session."""

import socket
import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

CALLERS = 2400
pytestmark = pytest.mark.timed


def run(network: Network, relationship: str) -> None:
    server = Kestrel(network, 64500, hold_time=180)
    healthy, callers = Kestrel(network, 64501), network.host()
    server.add_neighbor(healthy, "route-server-client")
    healthy.add_neighbor(server, "route-server")
    server.neighbors.append({"range": "10.1.0.0/16", "asn": 64502, "relationship": relationship,
                             "max_neighbors": CALLERS})
    callers.ip("route add local 10.1.0.0/16 dev lo")
    server.host.ip(f"route add 10.1.0.0/16 via {callers.ipv4}")
    server.start()
    with callers.entered():
        connections = [socket.socket() for _ in range(CALLERS)]
    for number, connection in enumerate(connections):
        address = f"10.1.{number // 250}.{number % 250 + 1}"
        connection.bind((address, 0))
        connection.connect((server.address, 179))
        connection.send(wire.open_message(64502, 180, address, b"") + wire.message(wire.KEEPALIVE))
    wait_equal(lambda: server.summary()["established"], CALLERS, patience=120)
    print(f"taking the calls cost {server.cpu_seconds():.1f} s of processor time")
    healthy.start()
    healthy.wait_established(server)

    for connection in connections:  # their site goes away
        connection.close()
    before = server.cpu_seconds()
    time.sleep(135)
    wait_equal(lambda: server.summary()["neighbors"], 1)
    print(f"forgetting them cost {server.cpu_seconds() - before:.1f} s of processor time")
    healthy.assert_never_reset(server)


def test_range_of_clients_stalls(network: Network) -> None:
    run(network, "route-server-client")


def test_range_of_clients_stalls_control(network: Network) -> None:
    run(network, "customer")
