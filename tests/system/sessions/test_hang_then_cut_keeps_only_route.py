"""An only route is withdrawn if BFD was up and has fallen silent, and TCP gets no answer."""

import signal
import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


def run(network: Network, hangs_first: bool) -> None:
    near = Kestrel(network, 64500, hold_time=90)
    far = Kestrel(network, 64501, hold_time=90, originate=["11.0.0.0/24"])
    near.add_neighbor(far, "customer")
    far.add_neighbor(near, "provider")
    near.start()
    far.start()
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    time.sleep(3)

    if hangs_first:
        far.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
    network.switch.ip("link set port2 nomaster")
    wait_equal(near.routes, {}, patience=10)


def test_hang_then_cut_keeps_only_route(network: Network) -> None:
    run(network, hangs_first=True)


def test_hang_then_cut_keeps_only_route_control(network: Network) -> None:
    run(network, hangs_first=False)
