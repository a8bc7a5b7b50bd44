"""An own prefix's `unreachable` route goes with the learned route that was the reason for it."""

import time

import pytest

from harness.border import Border
from harness.network import Network
from harness.packets import forward_packets, serve, who_answers
from harness.waiting import wait_equal

BLOCK, BETWEEN, OWN, SERVER = "203.0.0.0/16", "203.0.112.0/20", "203.0.113.0/24", "203.0.113.1"


@pytest.mark.parametrize("case", ["trigger", "control_static_first", "control_nothing_learned"])
def test_own_prefix_is_delivered_again(network: Network, case: str) -> None:
    border, core = Border(network), network.host()
    forward_packets(border.host)
    serve(core, SERVER, "core")
    border.first.host.ip(f"route add {OWN} via {border.host.ipv4}")
    border.kestrel.settings["originate"] = [OWN]
    if case == "control_static_first":
        border.host.ip(f"route add {BLOCK} via {core.ipv4}")
    border.start()
    border.first.wait_route(OWN)
    if case != "control_nothing_learned":
        border.second.announce(BETWEEN)
        border.customer.wait_route(BETWEEN)

    if case != "control_static_first":  # as an interior protocol's route that comes late
        border.host.ip(f"route add {BLOCK} via {core.ipv4}")
    time.sleep(2)
    border.second.withdraw(BETWEEN)
    border.customer.wait_withdrawn(BETWEEN)
    wait_equal(lambda: who_answers(border.first.host, SERVER), "core")
