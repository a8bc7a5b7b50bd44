"""A learned route for part of a range must not keep its callers from ever getting a session."""

import socket
import time

import pytest

from harness.border import OTHER, Border, announce_via
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes, route_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.waiting import wait_equal


def take_by_route(border: Border, callers: str, prefix: str, **settings: str) -> None:
    """The server has yet to call when the provider announces its address."""
    border.kestrel.neighbors.append(
        {"range": callers, "asn": 64510, "relationship": "customer", **settings})
    border.start()
    border.first.announce(prefix)
    border.customer.wait_route(prefix)


@pytest.mark.parametrize("table", [254, 100])
@pytest.mark.parametrize("version, callers, prefix", [
    (4, "192.168.1.0/24", "192.168.1.2/32"), (4, "192.168.1.0/24", "192.168.1.2/31"),
    (6, "fd00:1::/64", "fd00:1::2/128"), (6, "fd00:1::/64", "fd00:1::/80")])
def test_a_caller_gets_past_a_learned_route(network: Network, version: int, callers: str,
                                            prefix: str, table: int) -> None:
    border, server = Border(network), Kestrel(network, 64510, originate=[OTHER])
    cable = Cable(1, border.host, server.host)
    border.kestrel.more_config += f"table = {table}\n"
    border.host.run("ip", f"-{version}", "rule", "add", "lookup", str(table))
    take_by_route(border, callers, prefix)
    ours, its = (end.ipv4 if version == 4 else end.ipv6 for end in (cable.near, cable.far))
    server.add_neighbor(border.kestrel, "provider", address=ours)
    server.start()
    border.customer.wait_route(OTHER)
    wait_equal(lambda: prefix in border.customer.routes(), False)
    assert gateway_to(border.host, its) is None


def test_a_caller_on_the_link_of_the_routes_gateway(network: Network) -> None:
    border, server = Border(network), Kestrel(network, 64510, originate=[OTHER])
    take_by_route(border, "10.0.0.0/24", f"{server.address}/32")
    server.add_neighbor(border.kestrel, "provider")
    server.start()
    wait_equal(lambda: kernel_prefixes(border.host), {OTHER})
    assert gateway_to(border.host, server.address) is None


def test_a_call_from_an_address_that_nobody_has_moves_no_route(network: Network) -> None:
    border, service = Border(network), "10.0.0.200"
    take_by_route(border, "10.0.0.0/24", f"{service}/32")
    with border.second.host.entered(), socket.socket() as stray:
        stray.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        stray.bind((service, 0))
        stray.setblocking(False)
        stray.connect_ex((border.host.ipv4, 179))
        wait_equal(lambda: service in border.host.run("ip", "neighbor"), True)
        time.sleep(2)
        assert gateway_to(border.host, service) == border.first.address


def test_a_caller_gets_past_a_blackhole(network: Network) -> None:
    border, server = Border(network), Kestrel(network, 64510, originate=[OTHER])
    border.host.ip("route add blackhole 172.16.0.1")
    take_by_route(border, "10.0.0.0/24", f"{server.address}/32")
    announce_via(border.first, f"{server.address}/32", "172.16.0.1")
    wait_equal(lambda: route_to(border.host, server.address), {})
    server.add_neighbor(border.kestrel, "provider")
    server.start()
    border.customer.wait_route(OTHER)


def distant_caller(network: Network, **settings: str) -> tuple[Border, Kestrel]:
    """It is behind a gateway on another link than the provider's, who announces its address."""
    border, server = Border(network), Kestrel(network, 64510, originate=[OTHER])
    router = network.host()
    cable, near = Cable(1, router, server.host), Cable(2, border.host, router)
    forward_packets(router)
    server.host.ip("link set eth0 down", f"route add default via {cable.near.ipv4}")
    border.host.ip(f"route add 192.168.1.0/24 via {near.far.ipv4}")
    take_by_route(border, "192.168.1.0/24", f"{cable.far.ipv4}/32", **settings)
    server.add_neighbor(border.kestrel, "provider", address=near.near.ipv4, **settings)
    return border, server


@pytest.mark.parametrize("settings, rp_filter", [
    ({"password": "secret"}, 0), ({}, 0), ({}, 1), ({}, 2)])
def test_a_distant_caller_gets_past_a_learned_route(network: Network, settings: dict[str, str],
                                                    rp_filter: int) -> None:
    border, server = distant_caller(network, **settings)
    border.host.run("sysctl", f"net.ipv4.conf.all.rp_filter={rp_filter}")
    server.start()
    wait_equal(lambda: OTHER in border.customer.routes(), True, patience=60 if settings else 10)


@pytest.mark.parametrize("ending", ["withdrawal", "stop", "crash"])
def test_the_rule_is_restored_while_it_is_needed_and_then_goes(network: Network,
                                                               ending: str) -> None:
    border, _ = distant_caller(network)
    host = border.host

    def gateway_of_answers() -> str | None:
        return route_to(host, "192.168.1.2", "ipproto", "tcp", "sport", "179").get("gateway")
    for damage in "rule delete pref 32765", "route flush table 1790000254":
        assert gateway_of_answers() == "192.168.2.2"
        host.ip(damage)
        wait_equal(gateway_of_answers, "192.168.2.2")
    host.ip("route add 192.168.1.0/25 via 10.0.0.99")
    wait_equal(gateway_of_answers, "10.0.0.99")
    assert gateway_to(host, "192.168.1.2") == border.first.address

    if ending == "withdrawal":
        border.first.withdraw("192.168.1.2/32")
    elif ending == "stop":
        border.kestrel.stop()
    else:
        border.kestrel.kill()
        border.kestrel.start()
    wait_equal(lambda: (kernel_prefixes(host), "sport" in host.run("ip", "rule")), (set(), False))
