"""Shows where two reflectors that are their own next hops forward, before and after an upgrade.

    far --10-- near --20-- client

`far` is upgraded from the kestreld in EARLIER_KESTRELD. `near` runs that one, this one or BIRD.
Copy it into tests/system, and give it to `pytest -n 3 -rP`.
"""

import itertools
import os
import time

import pytest

from harness.border import INSIDE, PREFIX, end_table
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.network import Network
from harness.packets import forward_packets
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.speaker import Speaker
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

LOOPBACKS = [f"172.16.0.{at}" for at in (1, 2, 3)]
COSTS = [10, 20]


def start_as_bird(near: Upgradable, cables: list[Cable]) -> None:
    sessions = "".join(
        bird_session(64500, other, 64500, f"local {LOOPBACKS[1]}; rr client; {QUICK_RETRIES}",
                     ipv4="import all; export where source = RTS_BGP; next hop self;")
        for other in LOOPBACKS[::2])
    start_bird(near.host, bird_config(near.host, f"""{sessions}
        protocol kernel {{ ipv4 {{ export where source = RTS_BGP; }}; }}
        protocol static {{ ipv4;
            route {LOOPBACKS[0]}/32 via {cables[0].near.ipv4} {{ igp_metric = {COSTS[0]}; }};
            route {LOOPBACKS[2]}/32 via {cables[1].far.ipv4} {{ igp_metric = {COSTS[1]}; }}; }}"""))


@pytest.mark.parametrize("near_runs", ["earlier", "this", "bird"])
def test_show(network: Network, near_runs: str) -> None:
    far, near, client = line = [Upgradable(network) for _ in range(3)]
    cables = [Cable(at + 1, line[at].host, line[at + 1].host) for at in range(2)]
    for router, loopback in zip(line, LOOPBACKS):
        forward_packets(router.host)
        router.host.ip(f"address add {loopback}/32 dev lo")
        router.more_config = '[fib]\n[[policy.self]]\nset_next_hop = "self"\n'
    for at, to in itertools.permutations(range(3), 2):
        gateway = cables[at].far if to > at else cables[at - 1].near
        cost = sum(COSTS[min(at, to):max(at, to)])
        line[at].host.ip(f"route add {LOOPBACKS[to]} via {gateway.ipv4} metric {cost}")
        keys = line[at].add_neighbor(line[to], None, address=LOOPBACKS[to],
                                     local_address=LOOPBACKS[at])
        if line[at] is not client:
            keys.update(reflector_client=True, export="self")
    customer = Speaker(network, 64501).attach(client, "customer")
    for router in (far, near) if near_runs == "earlier" else (far,):
        router.program.unlink()
        router.program.symlink_to(os.environ["EARLIER_KESTRELD"])
    client.start()
    far.start()
    start_as_bird(near, cables) if near_runs == "bird" else near.start()
    customer.connect(client)
    end_table(customer)
    wait_equal(lambda: [it.summary()["established"] for it in (far, client)], [2, 3])

    far.ctl("disable", LOOPBACKS[2])  # so that it begins in the stable state that works
    customer.announce(PREFIX)
    wait_equal(far.routes, {PREFIX: (64501,)})
    far.ctl("enable", LOOPBACKS[2])
    wait_equal(lambda: len(far.query("show", "route", PREFIX)), 2)

    def way() -> str:
        time.sleep(15)
        return "loops" if gateway_to(near.host, INSIDE) == cables[0].near.ipv4 else "leaves"
    before = way()
    far.install_kestreld()
    far.ctl("upgrade")
    print(f"RESULT beside {near_runs}: a packet {before} before the upgrade, and {way()} after it")
