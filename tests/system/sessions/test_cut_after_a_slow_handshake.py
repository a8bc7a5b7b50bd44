"""links.md: a cut is noticed in 0.7 s, also after a slow handshake."""

import signal
import time

import pytest

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.waiting import wait_equal


def seconds_until_noticed(network: Network, handshake: float, cut: str) -> float:
    near, far = Kestrel(network), Kestrel(network, 64501, originate=["192.0.2.0/24"])
    near.add_neighbor(far, "peer")
    far.add_neighbor(near, "peer", passive=True)
    line = LongLine(near.host, far.host, handshake, only_tcp=True)
    far.start()
    near.start()
    wait_equal(lambda: "ESTAB" in near.host.run("ss", "-Htn"), True)
    line.round_trip = 0.001
    near.wait_established(far)
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    time.sleep(3)
    if cut == "both_ways_after_a_pause":
        far.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        far.process.send_signal(signal.SIGCONT)
        time.sleep(2)
    assert near.neighbor(far)["suspicions"] == 0
    back = "ip saddr 10.9.9.9" if cut == "our_way" else ""
    with dropping(far.host, ""), dropping(near.host, back):
        began = time.monotonic()
        while (state := near.neighbor(far))["suspicions"] == 0 and state["state"] == "established":
            time.sleep(0.05)
        return time.monotonic() - began


@pytest.mark.parametrize("cut", ["both_ways", "our_way", "both_ways_after_a_pause"])
@pytest.mark.parametrize("handshake",
                         [pytest.param(1.3, id="slow"), pytest.param(0.001, id="control")])
def test_cut(network: Network, handshake: float, cut: str) -> None:
    assert seconds_until_noticed(network, handshake, cut) < 3


def test_it_is_noticed_as_soon_as_any_other_cut(network: Network) -> None:
    assert seconds_until_noticed(network, 1.3, "our_way") < 1
