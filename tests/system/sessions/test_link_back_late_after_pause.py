"""A link is back within 3 s of healing, also if the daemon was paused during the cut."""

import signal
import time
from pathlib import Path

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"


def seconds_until_back(network: Network, is_paused: bool, more: Path | None = None) -> float:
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
        if more:
            near.ctl("announce", "--file", str(more))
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


@known_race("bug 174, with bytes unsent")
def test_a_pause_in_a_large_transfer(network: Network, tmp_path: Path) -> None:
    more = tmp_path / "prefixes"
    more.write_text("".join(f"2001:db8:{index:x}::/48\n" for index in range(0, 60_000, 3)))
    seconds = seconds_until_back(network, is_paused=True, more=more)
    with symptom():
        assert seconds < 3


def test_control(network: Network) -> None:
    assert seconds_until_back(network, is_paused=False) < 3
