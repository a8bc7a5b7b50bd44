"""operations.md and limits.md: a slow BMP collector costs only itself."""

import contextlib
import socket
import threading
import time

import pytest

from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network

pytestmark = pytest.mark.memory

FEEDS, ROUTES, LIMIT, PORTS = 30, 900_000, 128 << 20, range(1790, 1798)


def change_tables(network: Network, stalls: bool) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    for _ in range(FEEDS):
        crowd.add("peer")
    reading, last_read = threading.Event(), [0.0]
    reading.set()
    network.callback(reading.set)

    def collect(listener: socket.socket) -> None:
        room = bytearray(1 << 20)
        with contextlib.suppress(OSError), listener, listener.accept()[0] as tcp:
            while reading.wait() and tcp.recv_into(room):
                last_read[0] = time.monotonic()

    for port in PORTS:
        with kestrel.host.entered():
            listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=collect, args=(listener,), daemon=True).start()
    kestrel.more_config = f"[bmp]\ncollectors = {[f'127.0.0.1:{port}' for port in PORTS]}\n"
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    crowd.connect(range(FEEDS))

    def send_tables(origin: int) -> None:
        for n in range(FEEDS):
            with contextlib.suppress(OSError):
                crowd.send(n, b"".join(crowd.update(n, range(at, at + 500), origin)
                                       for at in range(0, ROUTES, 500)))
            time.sleep(0.1)
            while time.monotonic() - last_read[0] < 0.1:
                time.sleep(0.05)

    send_tables(5)
    print(f"{kestrel.memory_kib() >> 10} MiB before")
    if stalls:
        reading.clear()
    send_tables(6)  # the same prefixes, so the table does not grow
    assert kestrel.process.poll() is None, kestrel.log()[-300:]
    assert not [n["name"] for n in kestrel.query("show", "neighbors") if n["last_error"]]


def test_stalled_collectors_cost_sessions(network: Network) -> None:
    change_tables(network, stalls=True)


def test_stalled_collectors_cost_sessions_control(network: Network) -> None:
    change_tables(network, stalls=False)
