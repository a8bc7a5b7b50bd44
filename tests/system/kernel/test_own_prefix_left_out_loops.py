"""An own prefix keeps its `unreachable` route wherever packets might go back to the provider."""

import time

import pytest

from harness.border import Border, end_table
from harness.kernel import route_to
from harness.network import Network
from harness.packets import forward_packets, who_answers
from harness.speaker import Speaker

OWN, UNUSED = "203.0.113.0/24", "203.0.113.77"
OWN6, UNUSED6 = "2001:db9:1::/48", "2001:db9:1::77"


def forwarded(border: Border) -> int:
    rows = [line.split() for line in border.host.run("cat", "/proc/net/snmp").splitlines()[:2]]
    six = dict(line.split() for line in border.host.run("cat", "/proc/net/snmp6").splitlines())
    return int(rows[1][rows[0].index("ForwDatagrams")]) + int(six["Ip6OutForwDatagrams"])


def assert_no_loop(border: Border, own: str, address: str) -> None:
    """The provider routes as we have told it, and the customer sends one packet."""
    ours = border.host.ipv6 if ":" in own else border.host.ipv4
    border.first.wait_route(own)
    border.kestrel.wait_settled()
    for host in (border.first.host, border.customer.host):
        host.ip(f"route add {own} via {ours}")
    for host in (border.host, border.first.host):
        forward_packets(host)
    time.sleep(1)
    who_answers(border.customer.host, address)
    assert forwarded(border) <= 1, route_to(border.host, address)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_providers_aggregate_is_nearer(network: Network, trigger: bool) -> None:
    border, core = Border(network), network.host()
    if trigger:
        border.host.ip(f"route add 203.0.0.0/16 via {core.ipv4}")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    border.first.announce("203.0.112.0/20")
    border.customer.wait_route("203.0.112.0/20")
    assert_no_loop(border, OWN, UNUSED)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_nearer_static_route_leads_out(network: Network, trigger: bool) -> None:
    border, core = Border(network), network.host()
    if trigger:
        border.host.ip(f"route add 203.0.0.0/16 via {core.ipv4}")
    border.host.ip(f"route add 203.0.112.0/20 via {border.first.host.ipv4}")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    assert_no_loop(border, OWN, UNUSED)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_static_route_to_the_providers_ipv6_address(network: Network, trigger: bool) -> None:
    """The session is over IPv4 and carries both families."""
    border = Border(network)
    if trigger:
        border.host.ip(f"route add 2001:db9::/32 via {border.first.host.ipv6}")
    border.kestrel.settings["originate"] = [OWN6]
    border.start()
    assert_no_loop(border, OWN6, UNUSED6)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_distant_customer_in_our_prefix(network: Network, trigger: bool) -> None:
    """Its loopback is from our space, and is learned by BGP. It is merely configured."""
    border = Border(network)
    border.host.ip(f"route add ::/0 via {border.first.host.ipv6}")
    if trigger:
        border.kestrel.neighbors.append({"address": "2001:db9:1::5", "asn": 64510,
                                         "relationship": "customer", "passive": True})
    border.kestrel.settings["originate"] = [OWN6]
    border.start()
    assert_no_loop(border, OWN6, UNUSED6)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_learned_default_in_a_table_of_our_own(network: Network, trigger: bool) -> None:
    border, core = Border(network), network.host()
    border.kestrel.more_config += "table = 100\n"
    border.host.ip("rule add pref 90 to 10.0.0.0/16 lookup main")
    border.host.ip("rule add pref 100 lookup 100")
    if trigger:
        border.host.ip(f"route add 203.0.112.0/22 via {core.ipv4}")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    border.first.announce("0.0.0.0/0")
    assert_no_loop(border, OWN, UNUSED)


def test_the_route_inward_serves_again_once_the_aggregate_is_gone(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add 203.0.0.0/16 via 10.0.0.98")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    for aggregate in ("203.0.112.0/20", "203.0.0.0/16"):
        border.wait_gateway(UNUSED, "10.0.0.98")
        border.first.announce(aggregate)
        border.wait_gateway(UNUSED, None)
        border.first.withdraw(aggregate)
    border.wait_gateway(UNUSED, "10.0.0.98")


def test_an_internal_route_for_the_block_has_the_better_metric(network: Network) -> None:
    border = Border(network)
    twin = Speaker(network, 64500).attach(border.kestrel, None)
    border.host.ip("route add 203.0.112.0/22 via 10.0.0.98 metric 100")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    twin.connect(border.kestrel)
    end_table(twin)
    border.wait_gateway(UNUSED, "10.0.0.98")
    twin.announce("203.0.112.0/22")
    border.wait_gateway(UNUSED, None)


def test_the_nearest_wider_route_decides(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add 203.0.0.0/16 via 10.0.0.98")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    border.first.announce("203.0.112.0/20")
    border.wait_gateway("203.0.120.1", border.first.address)
    border.wait_gateway(UNUSED, None)
    border.host.ip("route add 203.0.112.0/22 via 10.0.0.97")
    border.wait_gateway(UNUSED, "10.0.0.97")
    border.host.ip(f"route add 203.0.112.0/23 via {border.first.address}")
    border.wait_gateway(UNUSED, None)
    border.host.ip("route del 203.0.112.0/23")
    border.wait_gateway(UNUSED, "10.0.0.97")


def test_the_block_is_on_the_link_of_a_provider_with_proxy_arp(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add 203.0.112.0/22 dev eth0")
    border.first.host.run("sysctl", "net.ipv4.conf.all.proxy_arp=1")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    assert_no_loop(border, OWN, UNUSED)
