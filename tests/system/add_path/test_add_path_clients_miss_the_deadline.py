"""A route server with ADD-PATH clients rids them of a lost member's routes in time.

Promise 2: a lost session's routes are withdrawn or replaced at every neighbor within the hold time
plus 5 s (14 s). This exchange is under a quarter of
the one in docs/benchmarks.md, and all clients read at once. The test takes 4 GiB and two minutes.
"""

import select
import socket
import threading
import time

import pytest

from harness import tables, wire
from harness.add_path import RECEIVE, capability
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CLIENTS, PREFIXES, DEADLINE = 1000, 200_000, 14


class PathCrowd(Crowd):
    def connect_all(self) -> None:
        for n, member in enumerate(self.members):
            with self.host.entered():
                tcp = self.host.cleanup.enter_context(socket.socket())
            tcp.bind((member["address"], 0))
            tcp.connect((self.kestrel.address, 179))
            capabilities = (wire.capability(wire.MULTIPROTOCOL, wire.u16(1, 1))
                            + wire.capability(wire.FOUR_BYTE_AS, wire.u32(member["asn"]))
                            + capability(RECEIVE, [4]))
            tcp.sendall(wire.open_message(member["asn"], 90, member["address"], capabilities)
                        + wire.message(wire.KEEPALIVE))
            self._locks[n] = threading.Lock()
            self.sockets[n] = tcp
            self._poll.register(tcp, select.EPOLLIN)


def seconds_to_withdraw(network: Network, add_path: bool) -> float:
    server = Kestrel(network)
    crowd = PathCrowd(network, server)
    for _ in range(CLIENTS):
        crowd.add("route-server-client", add_path="send" if add_path else "off")
    best, backup = (Speaker(network, asn).attach(server, "route-server-client")
                    for asn in (64501, 64502))
    start_with(server, best, backup)
    for member in (best, backup):
        member.send(tables.announcements(member, range(PREFIXES), per_set=3))
        wait_equal(lambda: server.neighbor(member)["accepted"], PREFIXES)
    crowd.connect_all()

    def paths_held() -> int:
        return sum(each["advertised"] for each in server.query("show", "neighbors")
                   if each["address"].startswith("10.1."))
    wait_equal(paths_held, (2 if add_path else 1) * CLIENTS * PREFIXES, 300)
    server.wait_settled()
    sent, used, start = server.summary()["prefixes_sent"], server.cpu_seconds(), time.monotonic()
    best.disconnect()
    wait_equal(lambda: server.summary()["prefixes_sent"] >= sent + CLIENTS * PREFIXES, True, 300)
    print(f"CPU seconds for the loss: {server.cpu_seconds() - used:.1f}")
    assert server.summary()["established"] == CLIENTS + 1
    return time.monotonic() - start


@pytest.mark.timed
def test_add_path_clients_miss_the_deadline(network: Network) -> None:
    seconds = seconds_to_withdraw(network, add_path=True)
    print(f"{seconds:.1f} s")
    assert seconds < DEADLINE


@pytest.mark.timed
def test_add_path_clients_miss_the_deadline_control(network: Network) -> None:
    assert seconds_to_withdraw(network, add_path=False) < DEADLINE
