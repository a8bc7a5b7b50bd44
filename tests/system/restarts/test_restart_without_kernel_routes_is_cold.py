"""A graceful restart withdraws nothing, also if the last run had no route in the kernel."""

import time

from harness.border import end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

SUBNET = "192.0.2.0/24"


def check(network: Network, offered: list[str], by_reload: bool = False) -> None:
    leaf = Kestrel(network, 64500, graceful_restart=not by_reload, originate=[SUBNET])
    leaf.more_config = "[fib]\n"
    leaf.host.ip("address add 192.0.2.1/24 dev eth0")
    switch = Kestrel(network, 64501, graceful_restart=True, originate=offered)
    leaf.add_neighbor(switch, "provider")
    switch.add_neighbor(leaf, "customer")
    world = Speaker(network, 64502).attach(switch, "provider")
    leaf.start()
    if by_reload:
        leaf.settings["graceful_restart"] = True
        leaf.reload()
    start_with(switch, world)
    end_table(world)
    world.wait_route(SUBNET)
    leaf.wait_settled()
    time.sleep(1)

    leaf.stop()
    leaf.start()
    leaf.wait_established(switch)
    time.sleep(3)
    assert withdrawn_from(world) == []


def test_restart_without_kernel_routes_is_cold(network: Network) -> None:
    check(network, offered=[])


def test_restart_without_kernel_routes_is_cold_control(network: Network) -> None:
    check(network, offered=["198.51.100.0/24"])


def test_after_a_reload_has_turned_graceful_restart_on(network: Network) -> None:
    check(network, offered=[], by_reload=True)
