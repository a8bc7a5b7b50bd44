"""A multihop neighbor that the default route reaches, and whose address is in a prefix of ours."""

import signal

import pytest

from harness.border import Border
from harness.cable import Cable
from harness.kernel import gateway_to, gateways_to, kernel_prefixes, route_to
from harness.network import Network
from harness.waiting import wait_equal, wait_for

NEIGHBOR, SPACE, GATEWAY = "203.0.113.9", "203.0.113.0/24", "10.0.0.99"


def way_after(border: Border, gateway: str, words: list[str], **neighbor: object) -> str | None:
    border.host.ip(f"route add default via {gateway}")
    border.kestrel.neighbors.append({"address": NEIGHBOR, "passive": True, **neighbor})
    border.start()
    border.kestrel.ctl("announce", *words)
    border.kestrel.wait_settled()
    return gateway_to(border.host, NEIGHBOR)


@pytest.mark.parametrize("words", [[SPACE], [f"{NEIGHBOR}/32", "blackhole"]])
def test_own_prefix_takes_neighbor(network: Network, words: list[str]) -> None:
    assert way_after(Border(network), GATEWAY, words, asn=64510, relationship="customer") == GATEWAY


def test_a_default_to_a_provider_is_no_way_into_our_own_prefix(network: Network) -> None:
    border = Border(network)
    assert not way_after(border, border.first.address, [SPACE], asn=64510, relationship="customer")


def test_an_internal_neighbor_without_its_route_opens_no_aggregate(network: Network) -> None:
    border = Border(network)
    assert way_after(border, GATEWAY, [SPACE], asn=64500) == GATEWAY
    assert gateways_to(border.host, SPACE, 254) == [GATEWAY]  # for that one address


@pytest.mark.parametrize("version", [4, 6])
def test_an_exemption_follows_the_host_and_the_table(network: Network, version: int) -> None:
    border = Border(network)
    default, wide, block, near, neighbor, source, other = {
        4: ("0.0.0.0/0", "203.0.0.0/16", SPACE, "203.0.113.8/29", NEIGHBOR, "172.16.0.1",
            "172.16.0.2"),
        6: ("::/0", "2001:db9::/32", "2001:db9:1::/48", "2001:db9:1::/64", "2001:db9:1::9",
            "fd00:ff::1", "fd00:ff::2")}[version]
    cable = Cable(1, border.host, network.host())
    gateway = cable.far.ipv4 if version == 4 else cable.far.ipv6
    way = f"via {gateway} src {source}"
    border.host.ip(f"address add {source} dev lo", f"address add {other} dev lo")
    border.host.ip(f"route add {default} {way}")
    border.kestrel.more_config += f'source = ["{other}"]\n'
    border.kestrel.neighbors.append({"address": neighbor, "asn": 64500, "passive": True})
    border.start()

    def wait_exempted() -> None:
        wait_for(lambda: neighbor in kernel_prefixes(border.host), "the exemption")
        route = route_to(border.host, neighbor)
        assert (route["gateway"], route["prefsrc"]) == (gateway, source)
    border.kestrel.ctl("announce", block)
    wait_exempted()
    border.first.announce(near)  # the host has no way of its own, so this one counts
    border.wait_gateway(neighbor, border.first.host.address(version))
    border.host.ip(f"route add {wide} {way}")
    wait_exempted()
    border.customer.wait_route(near)

    border.kestrel.process.send_signal(signal.SIGSTOP)
    cable.near.set_up(False)
    cable.near.set_up(True)
    border.host.ip(f"route add {wide} {way}")
    border.kestrel.process.send_signal(signal.SIGCONT)
    wait_exempted()
    border.first.withdraw(near)
    border.kestrel.ctl("withdraw", block)
    wait_equal(lambda: kernel_prefixes(border.host), set())
