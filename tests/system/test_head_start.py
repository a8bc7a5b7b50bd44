"""A router that runs late withdraws a cut link's routes before the hold timer expires."""

import signal
import time

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIX = "192.0.2.0/24"
HOLD_TIME = 12


def run_late_until_the_session_ends(kestrel: Kestrel) -> None:
    def stall() -> bool:
        kestrel.process.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        kestrel.process.send_signal(signal.SIGCONT)
        return "hold timer expired" in kestrel.log().lower()
    wait_for(stall, "the hold timer")


@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_only_a_cut_link_loses_its_routes_early(network: Network, fault: str) -> None:
    near = Kestrel(network, 64500, hold_time=HOLD_TIME)
    far = Kestrel(network, 64501, originate=[PREFIX])
    cable = Cable(1, near.host, far.host)
    near.add_neighbor(far, "provider", address=cable.far.ipv4)
    far.add_neighbor(near, "customer", address=cable.near.ipv4, hold_time=HOLD_TIME)
    customer = Speaker(network, 64502).attach(near, "customer")
    far.start()
    start_with(near, customer)
    customer.wait_route(PREFIX)

    if fault == "cut":
        cable.far.set_silent(True)
    else:
        far.process.send_signal(signal.SIGSTOP)
    run_late_until_the_session_ends(near)
    far.process.send_signal(signal.SIGCONT)

    customer.wait_withdrawn(PREFIX)
    assert ("the link seems cut" in near.log()) == (fault == "cut")
    near.assert_never_reset(customer)
