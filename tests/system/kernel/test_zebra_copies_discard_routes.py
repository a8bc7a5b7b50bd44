"""When zebra starts, it copies each route of protocol 186 that has no object to its own metric."""

import time

import pytest

from harness import wire
from harness.border import INSIDE, INSIDE6, PREFIX, PREFIX6, Border, via
from harness.kernel import PROTOCOL, kernel_nexthops, kernel_prefixes, kernel_routes
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.frr_suite import start_zebra_alone
from harness.waiting import wait_equal, wait_for

OWN = {"203.0.113.0/24", "2001:db9::/32"}


def with_dead_ends(network: Network, protocol: int = PROTOCOL) -> tuple[Border, set[str]]:
    border = Border(network)
    border.kestrel.more_config += f"protocol = {protocol}\n"
    border.kestrel.settings["originate"] = sorted(OWN)
    allowed = border.host.write("allowed.txt", f"{PREFIX}\n{PREFIX6}\n")
    border.kestrel.neighbors[2].update(blackhole=True, allow_prefixes_file=str(allowed))
    border.start()
    for prefix in (f"{INSIDE}/32", f"{INSIDE6}/128"):
        border.customer.announce(prefix, more={wire.COMMUNITIES: wire.u16(65535, 666)})
    dead_ends = {*OWN, INSIDE, INSIDE6}
    wait_equal(lambda: kernel_prefixes(border.host, protocol), dead_ends)
    return border, dead_ends


def copies_of_a_new_zebra(border: Border) -> list[str]:
    start_zebra_alone(border.host)
    wait_for(lambda: kernel_nexthops(border.host, 11), "zebra's first objects")
    time.sleep(1)
    return [route["dst"] for route in kernel_routes(border.host, 186) if route["metric"] == 20]


def test_zebra_copies_no_dead_end(network: Network) -> None:
    assert copies_of_a_new_zebra(with_dead_ends(network, 186)[0]) == []


@pytest.mark.parametrize("damage", [["nexthop flush protocol 179"],
                                    ["link set lo down", "link set lo up"]])
def test_dead_ends_outlive_their_objects(network: Network, damage: list[str]) -> None:
    border, dead_ends = with_dead_ends(network)
    for command in damage:
        border.host.ip(command)
        wait_equal(lambda: {each for each in dead_ends - kernel_prefixes(border.host)
                            if ":" not in each}, set())
    wait_equal(lambda: kernel_prefixes(border.host), dead_ends)
    border.kestrel.stop()
    assert kernel_nexthops(border.host) == []


@pytest.mark.parametrize("protocol", [
    PROTOCOL, pytest.param(186, marks=known_race("bug 188, with FRR's protocol number"))])
def test_zebra_copies_no_route_that_names_its_gateway(network: Network, protocol: int) -> None:
    border = Border(network)
    border.kestrel.more_config += f"protocol = {protocol}\n"
    border.host.ip("address add 10.8.0.1/16 dev eth0")
    border.start()
    for index in range(2100):
        border.first.announce(f"20.{index >> 8}.{index & 255}.0/24",
                              more=via(f"10.8.{1 + index // 200}.{1 + index % 200}"))
    wait_equal(lambda: border.kestrel.summary()["kernel_routes"], 2100)
    # zebra's sweep catches those that it has worked through by then, which may be a few thousand.
    for block in range(100):
        border.first.announce(*(f"21.{block}.{index}.0/24" for index in range(200)),
                              more=via("10.8.99.1"))
    wait_equal(lambda: border.kestrel.summary()["kernel_routes"], 22_100)
    start_zebra_alone(border.host)
    wait_for(lambda: kernel_nexthops(border.host, 11), "zebra's first objects")
    for _ in range(10):
        time.sleep(1)
        with symptom():
            assert not any(route["metric"] == 20 for route in kernel_routes(border.host, 186))
