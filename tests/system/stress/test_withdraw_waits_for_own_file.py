"""Promise 2: a route that its source withdraws leaves every neighbor in the hold time plus 5 s."""

import contextlib
import random
import threading
import time

import pytest

from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

pytestmark = pytest.mark.heavy

SERVICE, DEADLINE = "2001:db8::/32", 9 + 5


def withdraw(network: Network, own: int, busy: int, changes_file: bool, lease: bool) -> None:
    kestrel = Kestrel(network, originate_file="own.txt")
    watcher = Speaker(network, 64501).attach(kestrel, "peer", families=["ipv6"])  # only SERVICE
    crowd = Crowd(network, kestrel)
    for _ in range(busy):
        crowd.add("provider")
    crowd.add("customer")

    def write(first: int) -> None:
        kestrel.host.write("own.txt", "".join(
            f"{(n >> 16) + 1}.{n >> 8 & 255}.{n & 255}.0/24\n" for n in range(first, first + own)))

    def churn(n: int) -> None:
        lap = b"".join(crowd.update(n, random.sample(range(13_000_000, 13_900_000), 500), 5 + path)
                       for path in range(400))
        with contextlib.suppress(OSError):
            while not stop.is_set():
                crowd.send(n, lap)

    write(0)
    start_with(kestrel, watcher)
    crowd.connect(range(busy + 1))
    kestrel.ctl("announce", SERVICE)
    watcher.wait_route(SERVICE)
    kestrel.wait_settled()
    write(own if changes_file else 0)
    stop = threading.Event()
    network.callback(stop.set)
    for n in range(busy):
        threading.Thread(target=churn, args=(n,), daemon=True).start()
    time.sleep(2)

    kestrel.reload()
    kestrel.ctl(*(("announce", SERVICE, "--lease", "0.1") if lease else ("withdraw", SERVICE)))
    began = time.monotonic()
    wait_for(lambda: SERVICE not in watcher.routes(), "the withdrawal", 120)
    took = time.monotonic() - began
    print(f"the withdrawal took {took:.1f} s")
    assert took < DEADLINE


@pytest.mark.parametrize("lease", [False, True])
def test_withdraw_waits_for_own_file(network: Network, lease: bool) -> None:
    withdraw(network, 900_000, busy=10, changes_file=True, lease=lease)
