"""An anycast server answers for a /23 by a `local` route, and announces a /24 of it. Linux keeps
the IPv4 local and main tables in one trie, so Kestrel's longer `unreachable` route wins."""

import socket
import threading

import pytest

from harness.border import INSIDE, PREFIX, Border
from harness.network import Network
from harness.packets import PORT, who_answers
from harness.waiting import wait_equal

COMMANDS = ["route add local 192.0.2.0/23 dev lo", "address add 192.0.2.9/23 dev lo"]


def check(network: Network, command: str, fib: str) -> None:
    border = Border(network)
    border.kestrel.more_config = f'{fib}[[originate]]\nprefixes = ["{PREFIX}"]\n'
    border.host.ip(command)
    border.first.host.ip(f"route add {PREFIX} via {border.host.ipv4}")
    with border.host.entered():
        server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((INSIDE, PORT))

    def answer() -> None:
        while True:
            server.sendto(b"server", server.recvfrom(16)[1])
    threading.Thread(target=answer, daemon=True).start()
    wait_equal(lambda: who_answers(border.first.host, INSIDE), "server")
    border.start()
    border.first.wait_route(PREFIX)
    wait_equal(lambda: who_answers(border.first.host, INSIDE), "server")


@pytest.mark.parametrize("command", COMMANDS)
def test_own_prefix_hides_local_route(network: Network, command: str) -> None:
    check(network, command, "[fib]\n")


@pytest.mark.parametrize("command", COMMANDS)
def test_own_prefix_hides_local_route_control(network: Network, command: str) -> None:
    check(network, command, "")
