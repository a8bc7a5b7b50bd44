"""A reflector's own default route draws no packets back from the way to its exit (bug 1330).

    server -- reflector -- inner -- border -- provider

All are the reflector's clients. The server has no route to the border.
"""

import itertools

from harness.border import end_table
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

DEFAULT, OUTSIDE = "0.0.0.0/0", "9.9.9.9"
LOOPBACKS = [f"172.16.0.{at}" for at in (1, 2, 3, 4)]


class Line:
    def __init__(self, network: Network) -> None:
        routers = [Upgradable(network) for _ in LOOPBACKS]
        self.server, self.reflector, self.inner, self.border = self.routers = routers
        self.cables = [Cable(at + 1, routers[at].host, routers[at + 1].host) for at in range(3)]
        for router, loopback in zip(routers, LOOPBACKS):
            forward_packets(router.host)
            router.host.ip(f"address add {loopback}/32 dev lo")
            router.more_config = "[fib]\n"
        for at, to in itertools.permutations(range(4), 2):
            gateway = self.cables[at].far if to > at else self.cables[at - 1].near
            if at != 0 or to == 1:
                routers[at].host.ip(f"route add {LOOPBACKS[to]} via {gateway.ipv4}")
            if 1 in (at, to):
                keys = routers[at].add_neighbor(routers[to], None, address=LOOPBACKS[to],
                                                local_address=LOOPBACKS[at])
                keys["reflector_client"] = at == 1
        self.reflector.settings["originate"] = [DEFAULT]
        self.provider = Speaker(network, 64501).attach(self.border, "provider")

    def connect_provider(self) -> None:
        self.provider.connect(self.border)
        self.provider.announce(DEFAULT)
        end_table(self.provider)

    def gateways(self) -> list[str | None]:
        return [gateway_to(router.host, OUTSIDE) for router in self.routers]

    def way_out(self) -> list[str | None]:
        return [*(cable.far.ipv4 for cable in self.cables), self.provider.address]


def test_every_client_forwards_toward_the_exit(network: Network) -> None:
    line = Line(network)
    for router in line.routers:
        router.start()
    line.connect_provider()
    wait_equal(line.gateways, line.way_out())

    line.reflector.wait_settled()
    line.reflector.reload()
    line.reflector.upgrade()
    line.reflector.wait_settled()
    assert line.gateways() == line.way_out()

    line.provider.withdraw(DEFAULT)
    to_reflector = [line.cables[0].far.ipv4, None, *(cable.near.ipv4 for cable in line.cables[1:])]
    wait_equal(line.gateways, to_reflector)
    line.provider.announce(DEFAULT)
    wait_equal(line.gateways, line.way_out())

    line.reflector.host.ip(f"route replace {LOOPBACKS[3]} via {line.border.address}")
    wait_equal(lambda: line.gateways()[1:3], [line.border.address, line.cables[1].near.ipv4])
