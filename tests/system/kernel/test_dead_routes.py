"""Linux prefers a route without carrier to ours. Packets must follow ours, or it is withdrawn."""

import ipaddress

import pytest

from harness.border import INSIDE, INSIDE6, PREFIX, PREFIX6, Border, announce_via
from harness.cable import Cable
from harness.kernel import gateway_to, interface_to, kernel_prefixes
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("prefix", [PREFIX, "0.0.0.0/0"])
def test_a_learned_route_stands_in_for_a_dead_static_one(network: Network, prefix: str) -> None:
    border = Border(network)
    cable = Cable(1, border.host, network.host())
    border.host.ip(f"route add {prefix} via {cable.far.ipv4}")
    border.start()
    for provider in (border.first, border.second):
        provider.announce(prefix)
    wait_equal(lambda: len(kernel_prefixes(border.host)), 1)

    cable.far.set_up(False)
    border.wait_gateway(INSIDE, border.first.address)
    for half in ipaddress.ip_network(prefix).subnets():
        border.host.ip(f"route delete {half}")
    border.wait_gateway(INSIDE, border.first.address)
    border.first.disconnect()
    border.wait_gateway(INSIDE, border.second.address)

    cable.far.set_up(True)
    border.wait_gateway(INSIDE, cable.far.ipv4)
    wait_equal(lambda: len(kernel_prefixes(border.host)), 1)
    cable.far.set_up(False)
    border.wait_gateway(INSIDE, border.second.address)
    border.second.withdraw(prefix)
    wait_equal(lambda: kernel_prefixes(border.host), set())


@pytest.mark.parametrize("selector", ["", f"to {PREFIX}"])
def test_a_route_behind_a_dead_one_in_an_earlier_table_is_withdrawn(network: Network,
                                                                    selector: str) -> None:
    border = Border(network)
    border.kestrel.more_config += "table = 100\n"
    cable = Cable(1, border.host, network.host())
    border.host.ip(f"rule add pref 100 {selector} lookup main suppress_prefixlength 0",
                   "rule add pref 200 lookup 100",
                   f"route add 192.0.0.0/16 via {cable.far.ipv4}")
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)

    cable.far.set_up(False)
    wait_equal(border.customer.routes, {})
    assert interface_to(border.host, INSIDE) == "cable1"

    border.host.run("sysctl", "net.ipv4.conf.all.ignore_routes_with_linkdown=1")
    border.customer.wait_route(PREFIX)
    assert gateway_to(border.host, INSIDE) == border.first.address


def test_no_halves_get_past_a_rule_that_suppresses_the_default(network: Network) -> None:
    border = Border(network)
    cable = Cable(1, border.host, network.host())
    border.host.ip(f"route add default via {cable.far.ipv4}",
                   "route add default via 10.0.0.99 table 7",
                   "rule add pref 100 lookup main suppress_prefixlength 0",
                   "rule add pref 200 lookup 7")
    border.start()
    border.first.announce("0.0.0.0/0")
    wait_equal(lambda: len(kernel_prefixes(border.host)), 1)
    cable.far.set_up(False)
    wait_equal(lambda: border.kestrel.summary()["kernel_refused"], 1)
    assert gateway_to(border.host, INSIDE) == "10.0.0.99"


def test_a_route_between_two_paths_follows_a_dead_first_one(network: Network) -> None:
    """Linux lists the two paths together, and so hides that the other route lies between."""
    border = Border(network)
    hop = "fd00:aa::9"
    border.host.run("sysctl", "net.ipv6.conf.default.ignore_routes_with_linkdown=1")
    cables = [Cable(number, border.host, network.host()) for number in (1, 2, 3)]
    for way in (f"via {cables[0].far.ipv6}", "dev cable2", f"via {cables[2].far.ipv6}"):
        border.host.ip(f"route append {hop} {way}")
    cables[0].far.set_up(False)
    wait_equal(lambda: interface_to(border.host, hop), "cable2")
    border.start()
    announce_via(border.first, PREFIX6, hop)
    border.customer.wait_route(PREFIX6)
    assert interface_to(border.host, INSIDE6) == "cable2"

    cables[0].far.set_up(True)
    wait_equal(lambda: interface_to(border.host, INSIDE6) in ("cable1", "cable3"), True)
    cables[0].far.set_up(False)
    wait_equal(lambda: interface_to(border.host, INSIDE6), "cable2")
    cables[0].far.set_up(True)
    wait_equal(lambda: interface_to(border.host, INSIDE6) in ("cable1", "cable3"), True)
    border.host.ip(f"route delete {hop} via {cables[0].far.ipv6}")
    wait_equal(lambda: interface_to(border.host, INSIDE6), "cable2")


def test_a_router_preference_decides_among_routes_of_one_metric(network: Network) -> None:
    border = Border(network)
    border.host.run("sysctl", "net.ipv6.conf.all.forwarding=1")
    cables = [Cable(number, border.host, network.host()) for number in (1, 2)]
    border.host.ip("route append fd00:aa::/64 dev cable1 pref low")
    border.start()
    announce_via(border.first, PREFIX6, "fd00:aa::9")
    wait_equal(lambda: interface_to(border.host, INSIDE6), "cable1")
    border.host.ip(f"route append fd00:aa::/64 via {cables[1].far.ipv6} pref high")
    border.wait_gateway(INSIDE6, cables[1].far.ipv6)


def test_a_learned_route_over_another_link_costs_no_gateway(network: Network) -> None:
    """Linux 6.1 refuses an `onlink` gateway whose longest match is on another link."""
    border = Border(network)
    Cable(1, border.host, network.host())
    border.start()
    border.first.announce("fd00:1::/80")
    border.customer.wait_route("fd00:1::/80")
    announce_via(border.second, PREFIX6, "fd00:1::9")
    border.wait_gateway(INSIDE6, "fd00:1::9")


@pytest.mark.parametrize("hider", ["narrow rule", "longer routes"])
def test_a_router_preference_counts_for_a_small_part_of_its_prefix(network: Network,
                                                                   hider: str) -> None:
    border = Border(network)
    border.host.run("sysctl", "net.ipv6.conf.all.forwarding=1")
    for number, preference in ((1, "low"), (2, "high")):
        Cable(number, border.host, network.host())
        border.host.ip(f"route append fd00:aa::/64 dev cable{number} table 7 pref {preference}")
    to = "fd00:aa::9" if hider == "narrow rule" else "fd00:aa::/64"
    border.host.run("ip", "-6", "rule", "add", "to", to, "lookup", "7")
    if hider == "longer routes":
        for part in ("fd00:aa::/125", "fd00:aa::4000:0:0:0/66", "fd00:aa::8000:0:0:0/65"):
            border.host.ip(f"route add {part} dev eth0 table 7")
    border.start()
    announce_via(border.first, PREFIX6, "fd00:aa::9")
    border.customer.wait_route(PREFIX6)
    assert interface_to(border.host, INSIDE6) == "cable2"


@pytest.mark.parametrize("kind, link", [("unreachable", None), ("throw", "cable2")])
def test_a_dead_end_between_two_paths_follows_a_dead_first_one(network: Network, kind: str,
                                                               link: str | None) -> None:
    border = Border(network)
    hop = "fd00:aa::9"
    border.host.run("sysctl", "net.ipv6.conf.default.ignore_routes_with_linkdown=1")
    cables = [Cable(number, border.host, network.host()) for number in (1, 2, 3)]
    border.host.run("ip", "-6", "rule", "add", "lookup", "7")
    border.host.ip(f"route append {hop} table 7 via {cables[0].far.ipv6}",
                   f"route append {kind} {hop} table 7",
                   f"route append {hop} table 7 via {cables[2].far.ipv6}",
                   f"route add {hop} via {cables[1].far.ipv6}")
    border.start()
    announce_via(border.first, PREFIX6, hop)
    for _ in range(2):
        wait_equal(lambda: interface_to(border.host, INSIDE6) in ("cable1", "cable3"), True)
        cables[0].far.set_up(False)
        wait_equal(lambda: [interface_to(border.host, each) for each in (hop, INSIDE6)], [link] * 2)
        cables[0].far.set_up(True)
