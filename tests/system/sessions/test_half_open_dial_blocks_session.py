"""A neighbor that hangs and is power-cycled is back within a minute, whatever the hold time."""

import signal
import time
from pathlib import Path

import pytest

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def run(network: Network, dials_the_hung_one: bool, passive: bool) -> None:
    neighbor = Kestrel(network, 64501, hold_time=180, originate=[PREFIX])
    router = Kestrel(network, 64500, hold_time=180)  # it has the higher identifier
    router.add_neighbor(neighbor, "customer")
    neighbor.add_neighbor(router, "provider", passive=passive)
    router.start()
    neighbor.start()
    wait_equal(router.routes, {PREFIX: (64501,)})

    neighbor.process.send_signal(signal.SIGSTOP)  # it hangs, and its kernel still takes calls
    if dials_the_hung_one:
        router.ctl("reset", neighbor.address)  # or its hold timer, three minutes later
        wait_equal(lambda: router.neighbor(neighbor)["state"], "opensent")
    time.sleep(1)

    # A power cut: nothing leaves the host, and its kernel forgets the connections.
    with neighbor.host.entered():
        Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
    with dropping(neighbor.host, "", "output"), dropping(neighbor.host, ""):
        neighbor.kill()
        wait_equal(lambda: neighbor.host.run("ss", "-Htan"), "")
    neighbor.settings["originate"] = ["198.51.100.0/24"]
    neighbor.start()
    began = time.monotonic()
    wait_equal(router.routes, {"198.51.100.0/24": (64501,)}, patience=90)
    took = time.monotonic() - began
    print(f"back after {took:.1f} s")
    assert took < 60


@pytest.mark.parametrize("passive", [False, True], ids=["calls", "passive"])
def test_half_open_dial_blocks_session(network: Network, passive: bool) -> None:
    run(network, True, passive)


@pytest.mark.parametrize("passive", [False, True], ids=["calls", "passive"])
def test_half_open_dial_blocks_session_control(network: Network, passive: bool) -> None:
    run(network, False, passive)
