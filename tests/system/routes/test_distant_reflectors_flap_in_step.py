"""Two distant reflectors that each prefer the other's copy come to rest (bug 927).

They export with `set_next_hop = "self"`, and are nearer to each other by IGP cost than to their
common client. A proxy delays their session by 0.3 s each way. If each took the other's copy at the
same moment, both would take back their own and return to the client's route, again and again.
"""

import contextlib
import itertools
import queue
import socket
import threading
import time
from collections.abc import Callable

import pytest

from harness.border import end_table
from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

PROXY_PORT = 1790


def spawn(work: Callable[[], None]) -> None:
    def run() -> None:
        with contextlib.suppress(OSError):
            work()
    threading.Thread(target=run, daemon=True).start()


def relay(source: socket.socket, sink: socket.socket, delay: float) -> None:
    waiting: queue.Queue[tuple[float, bytes]] = queue.Queue()
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def read() -> None:
        while data := source.recv(1 << 16):
            waiting.put((time.monotonic() + delay, data))

    def write() -> None:
        while True:
            due, data = waiting.get()
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
    spawn(read)
    spawn(write)


def start_proxy(caller: Kestrel, callee: Kestrel, delay: float) -> None:
    with callee.host.entered():
        listener = socket.create_server(("172.16.0.2", PROXY_PORT))
    with caller.host.entered():
        spare_sockets = [socket.socket() for _ in range(10)]

    def serve() -> None:
        for onward in spare_sockets:
            accepted, _ = listener.accept()
            onward.bind(("172.16.0.1", 0))
            if onward.connect_ex(("172.16.0.2", 179)) != 0:
                accepted.close()
                continue
            relay(accepted, onward, delay)
            relay(onward, accepted, delay)
    spawn(serve)


@pytest.mark.parametrize("are_clients, add_path", [(True, "off"), (True, "both"), (False, "both")])
def test_the_reflectors_come_to_rest(network: Network, are_clients: bool, add_path: str) -> None:
    *reflectors, client = routers = [Kestrel(network) for _ in range(3)]
    loopbacks = {router: f"172.16.0.{at + 1}" for at, router in enumerate(routers)}
    for router in routers:
        router.host.ip(f"address add {loopbacks[router]}/32 dev lo")
        router.more_config = '[fib]\n[[policy.self]]\nset_next_hop = "self"\n'
    for number, (one, other) in enumerate(itertools.combinations(routers, 2), 1):
        cable = Cable(number, one.host, other.host)
        for router, neighbor, end in ((one, other, cable.far), (other, one, cable.near)):
            router.host.ip(f"route add {loopbacks[neighbor]} via {end.ipv4} "
                           f"metric {20 if other is client else 10}")
            keys = router.add_neighbor(neighbor, None, address=loopbacks[neighbor],
                                       local_address=loopbacks[router])
            if router is not client:
                keys.update(reflector_client=are_clients or neighbor is client, export="self",
                            add_path=add_path)
    reflectors[0].neighbors[0]["port"] = PROXY_PORT
    reflectors[1].neighbors[0]["passive"] = True
    start_proxy(reflectors[0], reflectors[1], delay=0.3)
    customer = Speaker(network, 64501).attach(client, "customer")
    for router in reversed(routers):
        router.start()
    customer.connect(client)
    end_table(customer)
    for router in reflectors:
        wait_equal(lambda: router.summary()["established"], 2)
    for router in routers:
        router.wait_settled()

    customer.send(b"".join(customer.announcement([f"20.0.{n}.0/24"], [64501, 1000 + n])
                           for n in range(200)))

    def is_at_rest() -> bool:
        changes = [router.summary()["changes"] for router in reflectors]
        ways = [route["neighbor"] for router in reflectors
                for route in router.query("show", "routes")]
        time.sleep(3)
        return (len(ways) == 400 and ways.count(loopbacks[client]) == 200
                and changes == [router.summary()["changes"] for router in reflectors])
    wait_equal(is_at_rest, True)
    print("Changes of the best route:", [router.summary()["changes"] for router in reflectors])
