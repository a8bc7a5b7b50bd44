"""Bug 893: `drain` took a route over a cut link, or a crashed neighbor's, for another route."""

from harness.firewall import dropping
from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


class Border:
    def __init__(self, network: Network, backup_restarts: bool = False) -> None:
        self.kestrel = Kestrel(network, hold_time=90)
        self.first = Speaker(network, 64501).attach(self.kestrel, "provider")
        self.backup = GracefulSpeaker(network, 64502, self.kestrel, "provider", hold_time=90)
        if not backup_restarts:
            self.backup.restart = None
        start_with(self.kestrel, self.first, self.backup)
        self.first.announce(PREFIX)
        self.backup.send_table(PREFIX)
        wait_equal(lambda: len(self.kestrel.query("show", "route", PREFIX)), 2)

    def assert_drain_lists_the_prefix(self) -> None:
        answer = self.kestrel.query("drain", self.first.address, "--keep", "--wait", "1")
        assert self.kestrel.routes() == {PREFIX: (64501,)}  # no traffic has moved
        assert answer[-1] == {"no_other_route": 1}


def test_a_cut_link(network: Network) -> None:
    border = Border(network)
    with dropping(border.backup.host, ""):
        wait_equal(lambda: border.kestrel.neighbor(border.backup)["suspect"], True)
        border.assert_drain_lists_the_prefix()


def test_a_crashed_neighbor(network: Network) -> None:
    border = Border(network, backup_restarts=True)
    border.backup.disconnect()
    wait_equal(lambda: border.kestrel.neighbor(border.backup)["received"] == 0
               or border.kestrel.neighbor(border.backup)["state"] == "restarting", True)
    border.assert_drain_lists_the_prefix()


def test_control(network: Network) -> None:
    border = Border(network)
    border.backup.disconnect()
    wait_equal(lambda: border.kestrel.neighbor(border.backup)["received"], 0)
    border.assert_drain_lists_the_prefix()
