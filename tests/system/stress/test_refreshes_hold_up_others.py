"""One neighbor's ROUTE-REFRESHes must cost no other neighbor its routes or its session."""

import contextlib
import threading
import time

import pytest

from harness import tables, wire
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

HALF = 6 << 16  # 1/8 to 6/8, and 7/8 to 12/8


def swap(network: Network, refreshes: bool) -> None:
    kestrel, customer = Kestrel(network), Kestrel(network, 64502)
    crowd = Crowd(network, kestrel)
    crowd.add("provider", **{"import": "half"})
    crowd.add("peer")  # it is sent no route at all
    other = crowd.add("peer")
    kestrel.add_neighbor(customer, "customer")
    customer.add_neighbor(kestrel, "provider", max_prefixes=HALF + 1000)

    def reject(first: int) -> None:
        ranges = [f"{first + n}.0.0.0/8 le 24" for n in range(6)]
        kestrel.more_config = ("[policy]\nmed = {set_med = 5}\n"
                               f"half = {{if.prefix = {ranges}, then = 'reject'}}\n")

    reject(1)
    kestrel.start()
    customer.start()
    crowd.connect(range(3))
    crowd.send(0, b"".join(crowd.update(0, [at], 100_000 + at)
                           for at in range(2 * HALF)))
    wait_equal(lambda: customer.summary()["routes"], HALF)
    stop = threading.Event()
    network.callback(stop.set)

    def ask() -> None:
        with contextlib.suppress(OSError):
            while refreshes and not stop.is_set():
                crowd.send(1, wire.route_refresh(4) * 1000)

    threading.Thread(target=ask, daemon=True).start()
    time.sleep(1)
    other["export"] = "med"  # any change of anybody's export rules
    kestrel.reload()
    time.sleep(12)
    began = time.monotonic()
    kestrel.reload()
    print(f"a reload that changed nothing took {time.monotonic() - began:.1f} s")
    time.sleep(max(0, began + 22 - time.monotonic()))

    reject(7)
    kestrel.reload()
    wait_equal(lambda: bool(customer.paths("routes", "--within", tables.prefix(HALF - 1))), True)
    customer.assert_never_reset(kestrel)


def test_refreshes_hold_up_others(network: Network) -> None:
    swap(network, refreshes=True)
