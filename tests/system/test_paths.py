"""Which way the kernel sends traffic: multipath, the nearest exit, and the source address."""

import signal
import socket
from collections import Counter

import pytest

from harness import wire
from harness.border import INSIDE, INSIDE6, PREFIX, PREFIX6, Border, announce_via, end_table
from harness.cable import Cable
from harness.control import failure
from harness.kernel import gateway_to, gateways_to, kernel_routes
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

BOTH_FAMILIES = pytest.mark.parametrize("prefix, inside, version",
                                        [(PREFIX, INSIDE, 4), (PREFIX6, INSIDE6, 6)])


def start_providers(kestrel: Kestrel, network: Network, count: int) -> list[Speaker]:
    providers = [Speaker(network, 64501 + index).attach(kestrel, "provider")
                 for index in range(count)]
    start_with(kestrel, *providers)
    return providers


def wait_shared(host: Host, prefix: str, *speakers: Speaker) -> None:
    version = 6 if ":" in prefix else 4
    wait_equal(lambda: set(gateways_to(host, prefix)),
               {speaker.host.address(version) for speaker in speakers})


def reasons(kestrel: Kestrel, prefix: str) -> dict[str, str]:
    return {offer["neighbor"]: offer["reason"] for offer in kestrel.query("show", "route", prefix)}


@pytest.mark.parametrize("prefix", [PREFIX, PREFIX6])
def test_equal_routes_share_the_traffic_up_to_the_limit(network: Network, prefix: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\nmultipath = 3"
    longer, *equals = start_providers(kestrel, network, 5)
    longer.announce(prefix, path=(longer.asn, 64999))
    for provider in equals:
        provider.announce(prefix)
    wait_shared(kestrel.host, prefix, *equals[:3])
    assert min(Counter(gateways_to(kestrel.host, prefix, 250)).values()) > 50
    wait_equal(lambda: reasons(kestrel, prefix), {
        longer.address: "lost on AS path length",
        equals[0].address: "best: won on BGP identifier; carries 1/3 of the traffic",
        equals[1].address: "lost on BGP identifier; carries 1/3 of the traffic",
        equals[2].address: "lost on BGP identifier; carries 1/3 of the traffic",
        equals[3].address: "lost on BGP identifier"})
    equals[1].withdraw(prefix)
    wait_shared(kestrel.host, prefix, equals[0], *equals[2:])
    equals[0].disconnect()
    wait_shared(kestrel.host, prefix, *equals[2:])
    for provider in equals[2:]:
        provider.withdraw(prefix)
    wait_shared(kestrel.host, prefix, longer)


@pytest.mark.parametrize("prefix", [PREFIX, PREFIX6])
def test_the_kernel_fails_over_alone_and_uses_the_backup_last(network: Network,
                                                              prefix: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\nmultipath = 3"
    providers = [Speaker(network, 64501 + index).attach(kestrel, "provider") for index in range(4)]
    cables = [Cable(1 + index, kestrel.host, each.host) for index, each in enumerate(providers)]
    hops = [cable.far.ipv6 if ":" in prefix else cable.far.ipv4 for cable in cables]
    start_with(kestrel, *providers)
    for provider, hop in zip(providers, hops):
        announce_via(provider, prefix, hop)
    wait_equal(lambda: len(reasons(kestrel, prefix)), 4)
    for provider in providers:
        end_table(provider)
    kestrel.wait_settled()
    kestrel.process.send_signal(signal.SIGSTOP)
    for cable, left in zip(cables, (hops[1:3], hops[2:3], hops[3:])):
        cable.far.set_up(False)
        wait_equal(lambda: set(gateways_to(kestrel.host, prefix)), set(left))


def test_a_route_with_a_narrower_reach_takes_no_share(network: Network) -> None:
    border = Border(network)
    border.kestrel.more_config += "multipath = 8\n[[policy.like-a-customer]]\nset_preference = 300"
    border.kestrel.neighbors[0]["import"] = "like-a-customer"
    border.start()
    border.first.announce(PREFIX)
    border.customer.announce(PREFIX)
    wait_equal(lambda: reasons(border.kestrel, PREFIX),
               {border.first.address: "best: won on BGP identifier",
                border.customer.address: "lost on BGP identifier"})
    border.kestrel.wait_settled()
    wait_shared(border.host, PREFIX, border.first)


def test_multipath_is_planned_and_reloaded_without_a_reset(network: Network) -> None:
    border = Border(network)
    kestrel = border.kestrel
    border.start()
    border.first.announce(PREFIX, "198.51.100.0/24")
    border.second.announce(PREFIX)
    wait_equal(lambda: len(reasons(kestrel, PREFIX)), 2)
    for setting, ecmp_set in ((2, [border.first, border.second]), (1, [border.first])):
        kestrel.more_config = f"[fib]\nmultipath = {setting}"
        kestrel.write_config()
        in_kernel, total = kestrel.query("plan")
        assert (total["moved"], in_kernel["shared_differently"]) == (0, 1)
        assert "shared differently" in kestrel.ctl("plan")
        kestrel.reload()
        wait_shared(border.host, PREFIX, *ecmp_set)
        assert kestrel.ctl("plan") == "No session or route would change.\n"
    kestrel.assert_never_reset(border.first, border.second)


@pytest.mark.parametrize("setting, complaint", [
    ("multipath = 0", "fib.multipath"),
    ("multipath = 65", "64"),
    ("multipath = true", "fib.multipath"),
    ('source = "fe80::1"', "fe80::1 is not a routable unicast address"),
    ('source = ["10.0.0.1", "10.0.0.2"]', "one address of each family"),
    ("multipath = 2\nmetric = 5", "needs a restart")])
def test_a_bad_setting_changes_nothing(network: Network, setting: str, complaint: str) -> None:
    border = Border(network)
    border.start()
    border.kestrel.more_config += setting
    border.kestrel.write_config()
    assert complaint in failure(border.kestrel, "reload")
    border.first.announce(PREFIX)
    border.second.announce(PREFIX)
    wait_equal(lambda: len(reasons(border.kestrel, PREFIX)), 2)
    border.kestrel.wait_settled()
    wait_shared(border.host, PREFIX, border.first)


class TwoExits:
    """Two internal neighbors name their loopbacks as next hops. The first wins ties."""

    def __init__(self, network: Network, version: int, fib: str = "") -> None:
        self.kestrel = Kestrel(network)
        self.kestrel.more_config = f"[fib]\n{fib}"
        self.version = version
        self.exits = [Speaker(network, 64500).attach(self.kestrel, None) for _ in range(2)]
        self.customer = Speaker(network, 64503).attach(self.kestrel, "customer")
        self.loopbacks = [f"10.255.0.{n}" if version == 4 else f"fd00:ff::{n}" for n in (1, 2)]
        self._routes = ["", ""]
        self.set_cost(0, 20)
        self.set_cost(1, 10)
        start_with(self.kestrel, *self.exits, self.customer)
        for index, speaker in enumerate(self.exits):
            announce_via(speaker, PREFIX if version == 4 else PREFIX6, self.loopbacks[index],
                         path=(64510 + index,))
        for speaker in (*self.exits, self.customer):
            end_table(speaker)

    def set_cost(self, index: int, cost: int) -> None:
        gateway = self.exits[index].host.address(self.version)
        route = f"{self.loopbacks[index]} via {gateway} metric {cost}"
        before, self._routes[index] = self._routes[index], route
        self.kestrel.host.ip(f"route add {route}", f"route delete {before}" if before else "")


@BOTH_FAMILIES
def test_the_nearest_exit_wins_as_costs_change(network: Network, prefix: str, inside: str,
                                               version: int) -> None:
    lab = TwoExits(network, version)
    kestrel, (first, second) = lab.kestrel, lab.exits
    wait_equal(lab.customer.routes, {prefix: (64500, 64511)})
    assert gateway_to(kestrel.host, inside) == second.host.address(version)
    wait_equal(lambda: reasons(kestrel, prefix), {
        first.address: "lost on cost to the next hop, 20 against 10",
        second.address: "best: won on cost to the next hop"})
    kestrel.neighbors[0]["import"] = "tag"
    kestrel.more_config += '[[policy.tag]]\nadd_communities = "1:1"'
    kestrel.write_config()
    assert kestrel.query("plan")[-1]["moved"] == 0

    changes = kestrel.summary()["changes"]
    lab.set_cost(1, 15)
    wait_equal(lambda: reasons(kestrel, prefix)[first.address],
               "lost on cost to the next hop, 20 against 15")
    assert kestrel.summary()["changes"] == changes
    lab.set_cost(1, 30)
    wait_equal(lab.customer.routes, {prefix: (64500, 64510)})
    assert gateway_to(kestrel.host, inside) == first.host.address(version)
    lab.set_cost(0, 31)
    wait_equal(lab.customer.routes, {prefix: (64500, 64511)})
    assert not [update for update in lab.customer.session.updates if update.withdrawn]


def test_only_equally_near_exits_share(network: Network) -> None:
    lab = TwoExits(network, 4, "multipath = 2")
    wait_shared(lab.kestrel.host, PREFIX, lab.exits[1])
    lab.set_cost(0, 10)
    wait_shared(lab.kestrel.host, PREFIX, *lab.exits)
    lab.set_cost(1, 11)
    wait_shared(lab.kestrel.host, PREFIX, lab.exits[0])


def test_an_external_route_beats_a_nearer_internal_one(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]"
    internal = Speaker(network, 64500).attach(kestrel, None)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.host.ip(f"route add 10.255.0.1 via {provider.address} metric 500")
    start_with(kestrel, internal, provider)
    internal.announce(PREFIX, path=(64501,))
    provider.announce(PREFIX, more={wire.NEXT_HOP: wire.packed("10.255.0.1")})
    wait_equal(lambda: reasons(kestrel, PREFIX).get(internal.address),
               "lost on external over internal")


def source_of_packets(host: Host, destination: str) -> str | None:
    family = socket.AF_INET6 if ":" in destination else socket.AF_INET
    with host.entered(), socket.socket(family, socket.SOCK_DGRAM) as udp:
        return None if udp.connect_ex((destination, 9)) else str(udp.getsockname()[0])


@BOTH_FAMILIES
def test_routes_have_the_source_address_while_the_host_has_it(network: Network, prefix: str,
                                                              inside: str, version: int) -> None:
    border = Border(network)
    host, kestrel = border.host, border.kestrel
    one, other = ("10.255.0.1", "10.255.0.2") if version == 4 else ("fd00:ff::1", "fd00:ff::2")

    def wait_source(address: str | None) -> None:
        wait_equal(lambda: [route.get("prefsrc") for route in kernel_routes(host)], [address])
        assert source_of_packets(host, inside) == (address or host.address(version))
    host.ip(f"address add {one} dev lo")
    kestrel.more_config = f'[fib]\nsource = "{one}"'
    border.start()
    border.first.announce(prefix)
    wait_source(one)

    kestrel.process.send_signal(signal.SIGSTOP)
    host.ip(f"address delete {one} dev lo", f"address add {one} dev lo")
    kestrel.process.send_signal(signal.SIGCONT)
    wait_source(one)

    kestrel.more_config = f'[fib]\nsource = "{other}"'
    kestrel.write_config()
    assert "another source address" in kestrel.ctl("plan")
    kestrel.reload()
    wait_source(None)
    assert f"the host lacks the source address {other}" in kestrel.log()
    host.ip(f"address add {other} dev lo")
    wait_source(other)
    host.ip(f"address delete {other} dev lo")
    wait_source(None)
    border.customer.wait_route(prefix)
