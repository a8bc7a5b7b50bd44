"""A range inside an own prefix is exempt, whatever the host has for the range's first address."""

import time

import pytest

from harness.border import Border
from harness.cable import Cable
from harness.kernel import route_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.waiting import wait_equal

OWN, CALLER, ITS = "203.0.113.0/24", "203.0.113.70", "198.51.100.0/24"


@pytest.mark.parametrize("callers, commands", [
    pytest.param("203.0.113.0/25", ["address add 203.0.113.1/29 dev eth0"], id="subnet_first"),
    pytest.param("203.0.113.0/25", ["route add 203.0.113.0/28 via 10.0.0.99"], id="route_first"),
    pytest.param(OWN, [], id="whole_prefix"),
    pytest.param(OWN, ["address add 203.0.113.1/29 dev eth0"], id="whole_prefix_with_a_subnet"),
    pytest.param("203.0.113.0/25", ["address add 203.0.113.9/29 dev eth0"], id="control")])
def test_a_caller_behind_the_default(network: Network, callers: str, commands: list[str]) -> None:
    ours, router = Kestrel(network, 64500, originate=[OWN]), network.host()
    server = Kestrel(network, 64510, originate=[ITS])
    cable = Cable(1, router, server.host)
    forward_packets(router)
    router.ip(f"route add {CALLER} via {cable.far.ipv4}")
    server.host.ip("link set eth0 down", f"address add {CALLER} dev lo",
                   f"route add default via {cable.near.ipv4}")
    ours.host.ip(f"route add default via {router.ipv4}", *commands)
    ours.host.run("sysctl", "net.ipv4.conf.all.rp_filter=2")
    ours.neighbors.append({"range": callers, "asn": 64510, "relationship": "customer",
                           "password": "secret"})
    server.add_neighbor(ours, "provider", local_address=CALLER, password="secret")
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    server.start()
    print(ours.host.run("ip", "route"))
    wait_equal(lambda: ITS in ours.routes(), True, patience=20)


def test_a_whole_prefix_stays_closed_when_the_way_into_it_goes(network: Network) -> None:
    """Its callers are likely to be there, and the default's gateway may send the rest back."""
    ours, router = Kestrel(network, 64500, originate=[OWN]), network.host()
    inner = f"203.0.113.64/28 via {router.ipv4}"
    ours.host.ip(f"route add default via {router.ipv4}", f"route add {inner}")
    ours.neighbors.append({"range": OWN, "asn": 64510, "relationship": "customer"})
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    assert route_to(ours.host, "203.0.113.200") == {}
    ours.host.ip(f"route delete {inner}")
    time.sleep(2)
    assert route_to(ours.host, CALLER) == {}
    assert route_to(ours.host, "203.0.113.200") == {}


def test_a_learned_route_still_beats_the_default(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add default via 10.0.0.99")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    border.first.wait_route(OWN)
    border.kestrel.neighbors.append({"range": OWN, "asn": 64510, "relationship": "customer"})
    border.kestrel.reload()

    def gateway_of_answers() -> str | None:
        return route_to(border.host, CALLER, "ipproto", "tcp", "sport", "179").get("gateway")
    wait_equal(gateway_of_answers, "10.0.0.99")
    border.customer.announce("203.0.113.64/28")
    wait_equal(gateway_of_answers, border.customer.address)
    border.customer.withdraw("203.0.113.64/28")
    wait_equal(gateway_of_answers, "10.0.0.99")
