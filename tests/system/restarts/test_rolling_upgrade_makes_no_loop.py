"""Upgrading one router at a time from 0.3.1 makes no loop (bug 644).

    provider -- west -- second -- third -- east -- provider

The four have a full iBGP mesh, and `east` also has a reflector client. KESTREL_RELEASED names the
build folder of commit c543695c. The tests skip without it.
"""

import os
import time
from pathlib import Path

import pytest

from harness import wire
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.skipif("KESTREL_RELEASED" not in os.environ,
                                reason="needs a build of 0.3.1 in KESTREL_RELEASED")

RELEASED = Path(os.environ.get("KESTREL_RELEASED", "")) / "bin" / "kestreld"
PREFIX, TARGET = "1.0.1.0/24", "1.0.1.1"
COSTS = [50, 10, 10]  # of the three cables


def loopback(index: int) -> str:
    return f"10.255.0.{index + 1}"


def lay_out(line: list[Upgradable]) -> list[Cable]:
    """Static routes with the costs as their metrics stand for the IGP."""
    cables = [Cable(index + 1, line[index].host, line[index + 1].host) for index in range(3)]
    for index, router in enumerate(line):
        forward_packets(router.host)
        router.host.ip(f"address add {loopback(index)}/32 dev lo")
        router.more_config = "[fib]\n"
        for other in set(range(4)) - {index}:
            gateway = cables[index].far if other > index else cables[index - 1].near
            cost = sum(COSTS[min(index, other):max(index, other)])
            router.host.ip(f"route add {loopback(other)} via {gateway.ipv4} metric {cost}")
            router.neighbors.append({"address": loopback(other), "asn": 64500,
                                     "local_address": loopback(index)})
    return cables


def expect_no_loop(network: Network, upgraded: set[int], meds: tuple[int, ...],
                   **settings: object) -> None:
    line = west, second, third, east = [Upgradable(network, 64500, **settings) for _ in range(4)]
    links = [Speaker(network, 3356).attach(border, "provider") for border in (west, east)]
    client = Speaker(network, 64500).attach(east, None, reflector_client=True)
    middle = lay_out(line)[1]
    for index, router in enumerate(line):
        if index not in upgraded:
            router.program.unlink()
            router.program.symlink_to(RELEASED)
        router.start()
    client.connect(east)
    for index, (link, border) in enumerate(zip(links, (west, east))):
        link.connect(border)
        link.announce(PREFIX, more={wire.MED: wire.u32(meds[index])} if meds else {})
    for router in line:
        wait_equal(lambda: {it["state"] for it in router.query("show", "neighbors")},
                   {"established"})
        wait_for(lambda: router.host.run("ip", "route", "show", PREFIX), "the route")
    time.sleep(6)
    wait_for(lambda: gateway_to(second.host, TARGET) != middle.far.ipv4
             or gateway_to(third.host, TARGET) != middle.near.ipv4, "the loop to end")


each_kind = pytest.mark.parametrize("meds", [(20, 10), ()], ids=["with_meds", "without_meds"])


@each_kind
def test_rolling_upgrade_makes_a_loop(network: Network, meds: tuple[int, ...]) -> None:
    expect_no_loop(network, {0, 2}, meds)


@each_kind
@pytest.mark.parametrize("upgraded", [set(), {0, 1, 2, 3}], ids=["all_old", "all_new"])
def test_rolling_upgrade_makes_a_loop_control(network: Network, upgraded: set[int],
                                              meds: tuple[int, ...]) -> None:
    expect_no_loop(network, upgraded, meds)


@each_kind
def test_rolling_upgrade_with_med_always_control(network: Network, meds: tuple[int, ...]) -> None:
    expect_no_loop(network, {0, 2}, meds, med="always")
