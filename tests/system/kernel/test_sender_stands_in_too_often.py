"""A neighbor over IPv6 stands in neither for a lost next hop nor for one that our rules set."""

import time

from harness.border import INSIDE, PREFIX, end_table
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

HOP = "172.16.9.9"
STEER = f"[[policy.steer]]\nset_next_hop = '{HOP}'\n"


def pair(network: Network, version: int) -> tuple[Kestrel, Kestrel]:
    sender, ours = Kestrel(network, 64500, originate=[PREFIX]), Kestrel(network, 64501)
    cable = Cable(1, sender.host, ours.host)
    for router, other, end, relationship in ((sender, ours, cable.far, "provider"),
                                             (ours, sender, cable.near, "customer")):
        router.add_neighbor(other, relationship, address=end.ipv6 if version == 6 else end.ipv4)
    ours.more_config = "[fib]\n"
    return sender, ours


def check_loss(network: Network, version: int) -> None:
    sender, ours = pair(network, version)
    sender.neighbors[0]["export"], sender.more_config = "steer", STEER
    provider = Speaker(network, 64502).attach(ours, "provider")
    ours.host.ip(f"route add {HOP} via 10.0.0.77")
    sender.start()
    start_with(ours, provider)
    provider.announce(PREFIX)
    end_table(provider)
    wait_equal(lambda: gateway_to(ours.host, INSIDE), "10.0.0.77")
    ours.host.ip(f"route del {HOP}")
    time.sleep(3)
    assert gateway_to(ours.host, INSIDE) == provider.address


def check_plan(network: Network, version: int) -> None:
    sender, ours = pair(network, version)
    sender.start()
    ours.start()
    wait_for(ours.routes, "the route")
    ours.wait_settled()
    ours.more_config += STEER
    ours.neighbors[0]["import"] = "steer"
    ours.write_config()
    plan = ours.ctl("plan")
    ours.reload()
    wait_equal(ours.routes, {})
    assert "1 lost" in plan


def test_a_lost_next_hop_gives_way(network: Network) -> None:
    check_loss(network, 6)


def test_a_lost_next_hop_gives_way_control(network: Network) -> None:
    check_loss(network, 4)


def test_plan_sees_a_mistyped_next_hop(network: Network) -> None:
    check_plan(network, 6)


def test_plan_sees_a_mistyped_next_hop_control(network: Network) -> None:
    check_plan(network, 4)
