"""A few small changes of RPKI records take effect in export rules within promise 3's 60 s."""

import contextlib
import random
import socket
import threading
import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.heavy

TABLE = 900_000
CUSTOMERS = 39
PREFIX = "200.0.0.0/24"


class Cache:
    """An RPKI cache (RFC 8210) for one router. It only ever adds records, each for a /24."""

    def __init__(self, network: Network) -> None:
        host = network.host()
        self.endpoint = f"{host.ipv4}:323"
        self.records: list[bytes] = []  # their number is the serial
        with host.entered():
            self._listener = host.cleanup.enter_context(socket.create_server((host.ipv4, 323)))
        threading.Thread(target=self._serve, daemon=True).start()

    def add(self, prefix: str, asn: int) -> None:
        self.records.append(b"\1\4\0\0" + wire.u32(20) + bytes([1, 24, 24, 0])
                            + socket.inet_aton(prefix[:-3]) + wire.u32(asn))

    def notify(self) -> None:
        self._router.sendall(b"\1\0\0\7" + wire.u32(12, len(self.records)))

    def _serve(self) -> None:
        with contextlib.suppress(OSError):
            self._router = self._listener.accept()[0]
            with self._router, self._router.makefile("rb") as queries:
                while header := queries.read(8):
                    since = wire.number(queries.read(wire.number(header[4:]) - 8))
                    news = self.records[since:]
                    self._router.sendall(b"\1\3\0\7" + wire.u32(8) + b"".join(news) + b"\1\7\0\7"
                                         + wire.u32(24, since + len(news), 3600, 600, 7200))


def seconds_until_withdrawn(network: Network, changes: int, key: str) -> float:
    """Each customer takes the routes with a community of its own, unless they are invalid."""
    cache = Cache(network)
    for index in range(0, TABLE, 2):
        cache.add(tables.prefix(index), 1)
    router = Kestrel(network)
    router.more_config = (f'[rpki]\ncaches = ["{cache.endpoint}"]\n'
                          '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n')
    provider = Speaker(network, 64501).attach(router, "provider",
                                              **{"import": ["rpki"] * (key == "import")})
    customers = []
    for index in range(CUSTOMERS):
        router.more_config += (f'[[policy.own{index}]]\nunless.community = "64501:{index}"\n'
                               'then = "reject"\n')
        customers.append(Speaker(network, 64600 + index).attach(
            router, "customer", export=["rpki"] * (key == "export") + [f"own{index}"]))
    start_with(router, provider, *customers)
    order = random.Random(1).sample(range(TABLE), TABLE)
    provider.send(tables.announcements(provider, order, per_set=3))
    provider.announce(PREFIX, more={
        wire.COMMUNITIES: b"".join(wire.u16(64501, index) for index in range(CUSTOMERS))})
    for customer in customers:
        customer.wait_route(PREFIX)
    wait_equal(lambda: router.summary()["settled"], True, patience=200)

    before = router.cpu_seconds()
    for index in range(changes):  # only the last concerns any route
        time.sleep(1)
        cache.add(PREFIX if index == changes - 1 else f"202.0.{index}.0/24", 1)
        cache.notify()
        wait_equal(lambda: router.query("show", "rpki")[0]["records"], len(cache.records))
    changed = time.monotonic()
    wait_for(lambda: not any(PREFIX in customer.session.routes for customer in customers),
             "the invalid route to go", patience=240)
    took = time.monotonic() - changed
    print(f"RESULT {changes} changes, rule on {key}: withdrawn after {took:.1f} s, "
          f"{router.cpu_seconds() - before:.1f} s of processor time")
    return took


def test_eight_changes(network: Network) -> None:
    assert seconds_until_withdrawn(network, 8, "export") < 60


def test_control_rule_on_import(network: Network) -> None:
    assert seconds_until_withdrawn(network, 8, "import") < 60
