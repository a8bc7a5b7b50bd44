"""Behind two Kestrel reflectors, the MEDs of borders that keep them make no loop (bug 645).

    provider (MED 20) -- near -- middle -- west ===== east -- far -- provider (MED 10)

`west` and `east` reflect, and each is nearest to the clients on its side. Either all three are
clients of both, and the session of `near` with `east` is down, or each border has its own
reflector, and `middle` is in the reflectors' mesh.
"""

import time

import pytest

from harness import wire
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX, TARGET = "1.0.1.0/24", "1.0.1.1"
COSTS = [10, 10, 100, 10]
NEAR, MIDDLE, WEST, EAST, FAR = range(5)


def loopback(index: int) -> str:
    return f"10.255.0.{index + 1}"


def lay_out(line: list[Kestrel]) -> list[Cable]:
    """Static routes with the costs as their metrics stand for the IGP."""
    cables = [Cable(index + 1, line[index].host, line[index + 1].host) for index in range(4)]
    for index, router in enumerate(line):
        forward_packets(router.host)
        router.host.ip(f"address add {loopback(index)}/32 dev lo")
        router.more_config = "[fib]\n"
        for other in set(range(5)) - {index}:
            gateway = cables[index].far if other > index else cables[index - 1].near
            cost = sum(COSTS[min(index, other):max(index, other)])
            router.host.ip(f"route add {loopback(other)} via {gateway.ipv4} metric {cost}")
    return cables


@pytest.mark.parametrize("meds", [(20, 10), (10, 10)], ids=["trigger", "control"])
@pytest.mark.parametrize("design", ["a_session_is_down", "two_clusters"])
def test_packets_leave_the_as(network: Network, design: str, meds: tuple[int, int]) -> None:
    line = [Kestrel(network) for _ in range(5)]
    cable = lay_out(line)[MIDDLE]

    def join(one: int, other: int, is_client: bool) -> None:
        for here, there in ((one, other), (other, one)):
            line[here].neighbors.append({"address": loopback(there), "asn": 64500,
                                         "local_address": loopback(here),
                                         "reflector_client": is_client and here == one})

    is_redundant = design == "a_session_is_down"
    join(WEST, EAST, False)
    for reflector, border, other_border in ((WEST, NEAR, FAR), (EAST, FAR, NEAR)):
        join(reflector, border, True)
        join(reflector, MIDDLE, is_redundant)
        if is_redundant:
            join(reflector, other_border, True)
        line[border].settings["med"] = "standard"
    links = {border: Speaker(network, 3356).attach(line[border], "provider")
             for border in (NEAR, FAR)}
    for router in line:
        router.start()
    for border, link in links.items():
        link.connect(line[border])
    for router in line:
        wait_equal(lambda: {it["state"] for it in router.query("show", "neighbors")},
                   {"established"})
    if is_redundant:
        line[EAST].ctl("disable", loopback(NEAR))
    time.sleep(6)
    for link, med in zip(links.values(), meds):
        link.announce(PREFIX, more={wire.MED: wire.u32(med)})
        time.sleep(3)

    def loops() -> bool:
        return (gateway_to(line[MIDDLE].host, TARGET) == cable.far.ipv4
                and gateway_to(line[WEST].host, TARGET) == cable.near.ipv4)

    assert all(router.host.run("ip", "route", "show", PREFIX) for router in line)
    wait_for(lambda: not loops(), "the loop to end")
