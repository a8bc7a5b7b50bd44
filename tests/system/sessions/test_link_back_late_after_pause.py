"""A link is back within 3 s of healing, also if the daemon was paused during the cut."""

import signal
import time

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"


def seconds_until_back(network: Network, is_paused: bool) -> float:
    """This needs Linux 6.15 or later."""
    near, far = Kestrel(network, 64500, hold_time=240), Kestrel(network, 64501, hold_time=240)
    near.add_neighbor(far, "peer")
    far.add_neighbor(near, "peer")
    near.start()
    far.start()
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    time.sleep(4)

    with dropping(near.host, ""), dropping(far.host, ""):
        near.ctl("announce", PREFIX)
        if is_paused:
            near.process.send_signal(signal.SIGSTOP)
        time.sleep(16)
        near.process.send_signal(signal.SIGCONT)
        time.sleep(2)
    healed = time.monotonic()
    wait_for(lambda: PREFIX in far.routes() and not near.neighbor(far)["suspect"], "the link")
    return time.monotonic() - healed


def test_a_pause_that_ends_before_the_cut(network: Network) -> None:
    assert seconds_until_back(network, is_paused=True) < 3


def test_control(network: Network) -> None:
    assert seconds_until_back(network, is_paused=False) < 3
