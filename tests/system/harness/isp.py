"""The three borders of examples/isp. test_isp.py has the map."""

import shutil
from collections.abc import Callable, Sequence
from typing import NamedTuple

from . import origins, probe
from .cable import Cable
from .examples import EXAMPLES, example_text, start_example
from .kestrel import Kestrel
from .network import Host, Network
from .peers.bird_daemon import start_bird
from .speaker import Speaker, start_with
from .traffic import make_router
from .waiting import PATIENCE, wait_equal

CORE = {"core12": "cable1", "core13": "cable2", "core23": "cable3"}
PROBED_ADDRESSES = 150


class Borders:
    def __init__(self, network: Network) -> None:
        self.borders = [Kestrel(network) for _ in range(3)]
        self.customer = network.host()

    def start(self, transit_a: Host, transit_b: Host) -> None:
        one, two, three = (border.host for border in self.borders)
        self.cables = {number: Cable(number, *ends) for number, ends in enumerate(
            [(one, two), (one, three), (two, three), (one, transit_a), (two, transit_b),
             (one, self.customer), (three, self.customer)], 1)}
        for number, border in enumerate(self.borders, 1):
            border.host.ip(f"address add 10.255.0.{number} dev lo",
                           f"address add fd00:ff::{number} dev lo")
            make_router(border.host)
            start_bird(border.host, example_text("isp/ospf.conf", CORE))
            shutil.copy(EXAMPLES / "isp" / "customer-prefixes.txt", border.host.folder)
            start_example(border, f"isp/border{number}.toml", {})


class Outage(NamedTuple):
    seconds: float  # the longest of any address, from its first lost packet to its last
    expired: int  # packets that ran out of hops


class FullIsp(Borders):
    """Both transits have the whole table, and speak standard BGP. Each has the shorter path to a
    third of it, for which the other's border therefore offers the others no backup."""

    NAMES = ("transit-a", "transit-b")

    def __init__(self, network: Network, runs: Sequence[origins.Run], version: int,
                 bfd: bool = True) -> None:
        super().__init__(network)
        self.transits = [Kestrel(network, asn, route_groups=False) for asn in (64501, 64502)]
        self.start(*(transit.host for transit in self.transits))
        self.size = origins.size_of(runs)
        for index, transit in enumerate(self.transits):
            transit.neighbors.append({"address": self.cables[4 + index].near.ipv4, "asn": 64500,
                                      "relationship": "customer", "bfd": bfd})
            feed = Speaker(network, 64503).attach(transit, "provider", hold_time=90)
            table = origins.announcements(
                feed, runs, lambda run: [feed.asn] * (2 if run.origin % 3 == index else 1))
            start_with(transit, feed)
            origins.send_table(feed, table)
        self.addresses = [*origins.sample(runs, PROBED_ADDRESSES)]
        self.sinks = [probe.sink(transit.host, version) for transit in self.transits]
        self.sources = [probe.source(self.customer, end.ipv4 if version == 4 else end.ipv6, version)
                        for end in (self.cables[6].near, self.cables[7].near)]
        for border in self.borders:  # one that lacks a session can be settled too
            wait_equal(lambda: [each["state"] for each in border.query("show", "neighbors")
                                if each["name"].startswith("border")], ["established"] * 2)
        for index in range(2):
            self.restore(index)

    def restore(self, index: int) -> None:
        border = self.borders[index]
        border.ctl("enable", self.NAMES[index])
        wait_equal(lambda: self._transit_at(index)["accepted"], self.size, 5 * PATIENCE)
        self.wait_settled()

    def drain(self, index: int) -> None:
        self.borders[index].ctl("drain", self.NAMES[index])

    def cut(self, index: int) -> None:
        self.cables[4 + index].far.set_silent(True)
        wait_equal(lambda: self._transit_at(index)["accepted"], 0)

    def watch(self, event: Callable[[], None]) -> Outage:
        """The customer sends through both of its links meanwhile."""
        hosts = [border.host for border in self.borders]
        probe.Probe(self.customer, self.addresses, self.sources, self.sinks).finish()
        expired = probe.expired_packets(hosts)
        stream = probe.Probe(self.customer, self.addresses, self.sources, self.sinks)
        event()
        self.wait_settled()
        return Outage(max(flow.outage_seconds for flow in stream.finish()),
                      probe.expired_packets(hosts) - expired)

    def _transit_at(self, index: int) -> dict[str, object]:
        return self.borders[index].query("show", "neighbor", self.NAMES[index])[0]

    def wait_settled(self) -> None:
        def states() -> list[tuple[bool, bool]]:
            summaries = [border.summary() for border in self.borders * 2]
            return [(each["kernel_routes"] > self.size, each["settled"]) for each in summaries]
        wait_equal(states, [(True, True)] * 6, 5 * PATIENCE)
