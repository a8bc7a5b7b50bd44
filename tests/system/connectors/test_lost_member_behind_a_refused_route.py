"""A route server withdraws a lost member in time, also where its clients refuse a better route."""

import contextlib
import socket
import threading
import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

CLIENT, MEMBERS, PREFIXES, DEADLINE = "route-server-client", 600, 300_000, 14


def discard(tcp: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while tcp.recv(1 << 18):
            pass


def connect_member(network: Network, server: Kestrel, address: str, asn: int) -> None:
    with server.host.entered():
        tcp = socket.create_connection(("127.0.0.1", 179), source_address=(address, 0))
    network.enter_context(tcp)
    tcp.sendall(wire.open_message(asn, 240, address,
                                  wire.capability(wire.FOUR_BYTE_AS, wire.u32(asn)))
                + wire.message(wire.KEEPALIVE))
    threading.Thread(target=discard, args=[tcp], daemon=True).start()


def lose_the_biggest(network: Network, shunned_offers: bool) -> None:
    """Each member refuses one AS that is in no path, and AS 503, which has shorter paths."""
    server, bystander = Kestrel(network, 500, internet_baseline=True), Kestrel(network, 502)
    biggest = Speaker(network, 501).attach(server, CLIENT)
    shunned = Speaker(network, 503).attach(server, CLIENT)
    bystander.add_neighbor(server, "route-server")
    server.add_neighbor(bystander, CLIENT, passive=True, export="p1000")
    members = {1000 + i: f"127.1.{i // 250}.{i % 250 + 1}" for i in range(MEMBERS)}
    server.more_config = "[policy]\n"
    for asn, address in members.items():
        server.more_config += (
            f"p{asn} = {{if.path_contains = [503, {asn + 1000}], then = 'reject'}}\n")
        server.neighbors.append({
            "address": address, "asn": asn, "relationship": CLIENT, "passive": True, "bfd": False,
            "hold_time": 240, "export": f"p{asn}"})
    start_with(server, biggest, shunned)
    bystander.start()
    for asn, address in members.items():
        connect_member(network, server, address, asn)
    first = 10 << 16  # 11.0.0.0/24
    if shunned_offers:
        for start in range(first, first + PREFIXES, 50):
            shunned.announce(*map(tables.prefix, range(start, start + 50)),
                             path=[503, 100_000 + start])
    biggest.send(tables.announcements(biggest, range(first, first + PREFIXES), per_set=50))
    wait_equal(lambda: bystander.neighbor(server)["received"], PREFIXES, patience=200)
    wait_equal(lambda: server.summary()["settled"], True, patience=300)
    bystander.assert_never_reset(server)

    biggest.disconnect()
    lost, worked = time.monotonic(), server.cpu_seconds()
    wait_equal(lambda: bystander.neighbor(server)["received"], 0, patience=200)
    took = time.monotonic() - lost
    error = bystander.neighbor(server)["last_error"]
    print(f"it took {took:.1f} s, with {server.cpu_seconds() - worked:.1f} s of processor time")
    assert took < DEADLINE and not error, f"it took {took:.1f} s; the bystander's session: {error}"


def test_lost_member_behind_a_refused_route(network: Network) -> None:
    lose_the_biggest(network, shunned_offers=True)


def test_lost_member_behind_a_refused_route_control(network: Network) -> None:
    lose_the_biggest(network, shunned_offers=False)
