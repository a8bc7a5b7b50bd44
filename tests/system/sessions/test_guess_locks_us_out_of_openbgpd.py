"""The first call after OpenBGPD's idle hold time brings the session up (bug 588).

The pause only picks which call that is.
"""

import signal
import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.openbgpd import OpenBgpd
from harness.waiting import wait_for


def calls_taken(server: OpenBgpd) -> int:
    names, values = (line.split() for line in server.host.run("cat", "/proc/net/snmp").splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def seconds_until_up(network: Network, hang_ups: int) -> float:
    kestrel, server = Kestrel(network), OpenBgpd(network, 64501, options="passive")
    kestrel.add_neighbor(server, "route-server")
    server.start(kestrel)
    for _ in range(2):
        kestrel.start()
        kestrel.wait_established(server)
        kestrel.stop()
    before = calls_taken(server)
    kestrel.start()
    wait_for(lambda: calls_taken(server) >= before + hang_ups, "the calls")
    time.sleep(0.3)
    kestrel.process.send_signal(signal.SIGSTOP)
    while "Active" not in server.command("show", "summary"):
        time.sleep(0.2)
    kestrel.process.send_signal(signal.SIGCONT)
    began = time.monotonic()
    while kestrel.neighbor(server)["state"] != "established" and time.monotonic() < began + 130:
        time.sleep(0.5)
    return time.monotonic() - began


def test_guess_locks_us_out_of_openbgpd(network: Network) -> None:
    assert seconds_until_up(network, hang_ups=7) < 60


def test_guess_locks_us_out_of_openbgpd_control(network: Network) -> None:
    assert seconds_until_up(network, hang_ups=5) < 60
