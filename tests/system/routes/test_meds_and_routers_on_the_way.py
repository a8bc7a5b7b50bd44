"""A reflector ranks its clients' MEDs as the routers on the way to them do (bug 645).

The routers stand in a line, and have sessions between their loopbacks. The borders keep their
MEDs, as other makes do. One provider sends MED 20 to `near` and MED 10 to `far`.
"""

import itertools
import time

from harness import wire
from harness.core_line import CoreLine
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX = "1.0.1.0/24"


def start(line: CoreLine, reflector: Kestrel, clients: list[Kestrel], others: list[Kestrel],
          forwards: bool) -> None:
    sessions = [*itertools.combinations([reflector, *others], 2),
                *((reflector, client) for client in clients)]
    for pair in sessions:
        for one, other in itertools.permutations(pair):
            keys = one.add_neighbor(other, None, address=line.loopback(other),
                                    local_address=line.loopback(one))
            if one is reflector and other in clients:
                keys["reflector_client"] = True
    for router in (reflector, *clients, *others):
        router.more_config = "[fib]\n" * (forwards or router is not reflector)
        router.start()
    line.wait_for_mesh(reflector)


class Borders:
    def __init__(self, network: Network) -> None:
        self.near, self.far = (Kestrel(network, med="standard") for _ in range(2))
        self.links = [(Speaker(network, 64501).attach(border, "provider"), border, med)
                      for border, med in ((self.near, 20), (self.far, 10))]

    def announce(self) -> None:
        for provider, border, med in self.links:
            provider.connect(border)
            provider.announce(PREFIX, more={wire.MED: wire.u32(med)})
            wait_equal(lambda: border.neighbor(provider)["accepted"], 1)


def looping_at_rest(line: CoreLine, routers: list[Kestrel]) -> set[str]:
    time.sleep(3)
    wait_for(lambda: all(it.summary()["settled"] and it.routes() for it in routers), "rest")
    return line.looping()


def test_a_router_between_the_reflector_and_its_client(network: Network) -> None:
    borders, reflector, middle = Borders(network), Kestrel(network), Kestrel(network)
    routers = [borders.far, reflector, middle, borders.near]
    line = CoreLine(routers, [50, 10, 10])
    start(line, reflector, [borders.near], [middle, borders.far], forwards=True)
    borders.announce()
    assert not looping_at_rest(line, routers)


def test_a_router_of_no_cluster_between_two_clients(network: Network) -> None:
    borders, reflector = Borders(network), Kestrel(network)
    client, middle = Kestrel(network), Kestrel(network)
    routers = [borders.far, client, middle, borders.near, reflector]
    line = CoreLine(routers, [50, 10, 10, 10])
    start(line, reflector, [borders.near, client], [middle, borders.far], forwards=False)
    borders.announce()
    assert not looping_at_rest(line, routers)
