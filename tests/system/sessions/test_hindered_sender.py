"""A whole table arrives, though its sender is starved, or is upgraded behind a slow link."""

import signal
import time

from harness import tables
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


class Line:
    """feed - near - far, with Ethernet's segments."""

    def __init__(self, network: Network) -> None:
        self.near, self.far = (Kestrel(network, asn, route_groups=False) for asn in (64500, 64501))
        self.near.add_neighbor(self.far, "customer", tcp_mss=1460)
        self.far.add_neighbor(self.near, "provider", passive=True)
        self.feed = Speaker(network, 64502).attach(self.near, "provider")

    def send_table(self, size: int) -> None:
        self.far.start()
        start_with(self.near, self.feed)
        self.near.wait_established(self.far)
        self.feed.send(tables.announcements(self.feed, range(size)))

    def received(self) -> int:
        return int(self.far.neighbor(self.near)["received"])


def test_a_starved_sender_passes_a_table_on(network: Network) -> None:
    line = Line(network)
    LongLine(line.near.host, line.far.host, 0.04)
    line.send_table(60_000)
    began = time.monotonic()
    while line.received() < 60_000:
        assert time.monotonic() - began < 60
        line.near.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        line.near.process.send_signal(signal.SIGCONT)
        time.sleep(0.02)


def test_an_upgrade_while_a_slow_link_holds_the_table_back(network: Network) -> None:
    line = Line(network)
    network.switch.run(*"tc qdisc add dev port2 root tbf rate 256kbit burst 3k limit 200k".split())
    line.send_table(30_000)
    wait_equal(lambda: line.received() > 0, True)
    line.near.ctl("upgrade")
    wait_equal(line.received, 30_000)
    line.far.assert_never_reset(line.near)
