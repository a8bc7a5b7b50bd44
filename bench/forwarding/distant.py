r"""A link two and three hops away is cut silently. Half the routes move, and a tenth are left with
their covering route.

    feed -- far --1--\
                      carrier --3-- second --4-- third
    feed -- near -2--/                |            |
                                    backup       backup
"""

import time
from collections.abc import Sequence

from harness import origins, probe
from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.waiting import wait_equal

PROBED_ADDRESSES = 300
PATIENCE = 600


class Chain:
    def __init__(self, network: Network, runs: Sequence[origins.Run], version: int,
                 drops: bool, carrier_has_fib: bool) -> None:
        self.network, self.version, self.drops = network, version, drops
        far, near, carrier, second, third = (Kestrel(network, 64501 + each) for each in range(5))
        self.cables = [self._sell(number, *ends) for number, ends in enumerate(
            [(far, carrier), (near, carrier), (carrier, second), (second, third)], 1)]
        self.sender = network.host()
        doors = [Cable(5, second.host, self.sender), Cable(6, third.host, self.sender)]
        self.sources = [probe.source(self.sender, self._gateway(door), version) for door in doors]
        self.routers = [second, third, *([carrier] if carrier_has_fib else [])]
        self.sample = origins.sample(runs, PROBED_ADDRESSES)
        for router in self.routers:
            router.more_config = "[fib]"
        for router in (carrier, second, third):
            forward_packets(router.host)
        if not carrier_has_fib:
            carrier.host.ip(*(
                f"route add {address} via {self._gateway(self.cables[self.fate(run) == 'stay'])}"
                for address, run in self.sample.items()))

        backed = [run for run in runs if self.fate(run) != "dropped"]
        feeds = [self._feed(far, [run for run in runs if self.fate(run) != "stay"], 1),
                 self._feed(near, [run for run in runs if self.fate(run) == "stay"], 1),
                 self._feed(second, backed, 6), self._feed(third, backed, 6)]
        for router in (far, near, carrier, second, third):
            router.start()
        for router, speaker, table in feeds:
            speaker.connect(router)
            if router in self.routers:
                speaker.announce(*origins.COVERING[version])
            origins.send_table(speaker, table)
        wait_equal(lambda: third.query("show", "neighbors")[0]["received"] > origins.size_of(runs),
                   True, PATIENCE)
        self.wait_settled()

        self.sinks = [probe.sink(each.host, version)
                      for each in (far, near, feeds[2][1], feeds[3][1])]

    def fate(self, run: origins.Run) -> str:
        if run.origin % 10 < 5:
            return "moved"
        return "dropped" if self.drops and run.origin % 10 == 5 else "stay"

    def wait_settled(self) -> None:
        wait_equal(lambda: all(each.summary()["settled"] for each in self.routers * 2), True,
                   PATIENCE)

    def _gateway(self, cable: Cable) -> str:
        return cable.near.ipv4 if self.version == 4 else cable.near.ipv6

    @staticmethod
    def _sell(number: int, provider: Kestrel, customer: Kestrel) -> Cable:
        cable = Cable(number, provider.host, customer.host)
        provider.neighbors.append(
            {"address": cable.far.ipv4, "asn": customer.asn, "relationship": "customer"})
        customer.neighbors.append(
            {"address": cable.near.ipv4, "asn": provider.asn, "relationship": "provider"})
        return cable

    def _feed(self, router: Kestrel, runs: Sequence[origins.Run],
              distance: int) -> tuple[Kestrel, Speaker, bytes]:
        speaker = Speaker(self.network, router.asn + 10).attach(router, "provider", hold_time=90)
        return router, speaker, origins.announcements(speaker, runs,
                                                      lambda _: [speaker.asn] * distance)


def measure(runs: Sequence[origins.Run], version: int, drops: bool, carrier_has_fib: bool,
            cuts_twice: bool) -> dict[str, float]:
    """The longest loss in seconds, by fate. A second cut takes the routes that were to stay."""
    with Network() as network:
        chain = Chain(network, runs, version, drops, carrier_has_fib)
        probe.Probe(chain.sender, [*chain.sample], chain.sources, chain.sinks[:2]).finish()
        stream = probe.Probe(chain.sender, [*chain.sample], chain.sources, chain.sinks)
        for cable in chain.cables[:2 if cuts_twice else 1]:
            cable.near.set_silent(True)
            time.sleep(1)
        time.sleep(2)
        chain.wait_settled()
        longest: dict[str, float] = {}
        for run, flow in zip([*chain.sample.values()] * 2, stream.finish()):
            longest[chain.fate(run)] = max(longest.get(chain.fate(run), 0), flow.outage_seconds)
        return longest
