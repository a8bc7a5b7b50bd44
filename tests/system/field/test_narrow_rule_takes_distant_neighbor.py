"""A neighbor keeps its way if the rule for our table is narrower than the host's route to it."""

import pytest

from harness.border import end_table
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

LOOPBACK, GATEWAY = "11.0.0.1", "10.0.0.99"


def edge_with(network: Network, selector: str, *routed: str) -> Kestrel:
    edge = Kestrel(network)
    edge.more_config = "[fib]\ntable = 100\n"
    edge.host.ip("rule add pref 100 to 10.0.0.0/24 lookup main",
                 f"rule add pref 200 {selector} lookup 100",
                 *(f"route add {prefix} via {GATEWAY}" for prefix in routed))
    return edge


def learn_a_default(network: Network, edge: Kestrel) -> Speaker:
    provider = Speaker(network, 64502).attach(edge, "provider")
    start_with(edge, provider)
    end_table(provider)
    provider.announce("0.0.0.0/0")
    wait_equal(lambda: gateway_to(edge.host, "11.0.9.9"), provider.address)
    return provider


def check(network: Network, selector: str) -> None:
    edge = edge_with(network, selector, "11.0.0.0/8")
    edge.neighbors.append({"address": LOOPBACK, "asn": 64501, "relationship": "customer",
                           "passive": True})
    learn_a_default(network, edge)
    assert gateway_to(edge.host, LOOPBACK) == GATEWAY


def test_narrow_rule_takes_distant_neighbor(network: Network) -> None:
    check(network, "to 11.0.0.0/16")


def test_narrow_rule_takes_distant_neighbor_control(network: Network) -> None:
    check(network, "to 11.0.0.0/8")


@pytest.mark.parametrize("selector", ["", "to 11.0.0.0/16"])
@pytest.mark.parametrize("routed", ["11.0.0.0/8", LOOPBACK])
def test_a_ranges_caller_has_its_way_before_it_calls(network: Network, selector: str,
                                                     routed: str) -> None:
    edge = edge_with(network, selector, routed)
    edge.neighbors.append({"range": "11.0.0.0/24", "asn": 64501, "relationship": "customer"})
    provider = learn_a_default(network, edge)
    assert gateway_to(edge.host, LOOPBACK) == GATEWAY
    del edge.neighbors[0]
    edge.reload()
    wait_equal(lambda: gateway_to(edge.host, LOOPBACK), provider.address)


def test_an_own_prefix_cuts_off_no_range(network: Network) -> None:
    edge = edge_with(network, "", "11.0.0.0/8")
    edge.neighbors.append({"range": "11.0.0.0/24", "asn": 64501, "relationship": "customer"})
    edge.settings["originate"] = ["11.0.0.0/24"]
    learn_a_default(network, edge)
    assert gateway_to(edge.host, LOOPBACK) == GATEWAY


def test_an_own_prefix_hides_no_route_that_is_wider_than_the_rule(network: Network) -> None:
    edge = edge_with(network, "to 11.0.0.0/24", "11.0.0.0/20")
    edge.settings["originate"] = ["11.0.0.0/16"]
    edge.start()
    wait_equal(lambda: kernel_prefixes(edge.host), {"11.0.0.0/16", "11.0.0.0/20"})
    assert gateway_to(edge.host, LOOPBACK) == GATEWAY
