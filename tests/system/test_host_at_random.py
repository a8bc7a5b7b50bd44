"""Seeded changes to the host's addresses, links and routes, judged by what `ip` then lists."""

import ipaddress
import json
import os
import random
import signal
from collections.abc import Callable
from typing import Any

import pytest

from harness.border import Border, announce_via
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_nexthops, kernel_prefixes
from harness.network import Host, Network
from harness.router import ip_version
from harness.waiting import wait_equal

# Seed 13 kills one path of a multipath route, and with seed 10 Linux refuses a gateway.
SEEDS = sorted({10, 13, *range(int(os.environ.get("KESTREL_HOST_SEEDS", 1)))})
ROUNDS = 25
CABLES = (1, 2)
LOOPBACKS = {4: "172.16.0.1", 6: "fd00:aa::1"}
ONLY_BY_DEFAULT = {4: "172.17.0.1", 6: "fd00:bb::1"}
LANS = {4: "198.51.100.{}/24", 6: "fd00:7::{}/64"}
PREFIXES = [*(f"20.0.{index}.0/24" for index in range(5)), "198.51.100.0/24",
            *(f"2001:db8:{index + 1}::/48" for index in range(5)), "fd00:7::/64"]


def on_cable(number: int, version: int, last: int) -> str:
    return f"192.168.{number}.{last}" if version == 4 else f"fd00:{number}::{last}"


class Listing:
    """The host as `ip` shows it, without the daemon's routes."""

    def __init__(self, host: Host) -> None:
        def listed(*words: str) -> Any:
            return json.loads(host.run("ip", "-json", *words))
        links = listed("address")
        self.working = {link["ifname"] for link in links if link["operstate"] == "UP"}
        self.addresses = [
            (link["ifname"], ipaddress.ip_interface(f"{own['local']}/{own['prefixlen']}"))
            for link in links for own in link["addr_info"] if own["scope"] == "global"]
        self.routes: list[dict[str, Any]] = []
        for version, default in ((4, "0.0.0.0/0"), (6, "::/0")):
            for route in listed(f"-{version}", "route"):
                if route.get("protocol") != "179":
                    subnet = ipaddress.ip_network(route["dst"].replace("default", default))
                    self.routes.append({**route, "subnet": subnet})

    def way_to(self, next_hop: str) -> tuple[int, set[str]]:
        """The best route's cost and gateways. Every next hop but one has had a specific route."""
        address = ipaddress.ip_address(next_hop)
        if any(own.ip == address for _, own in self.addresses):
            return 0, set()
        matches = [route for route in self.routes if address in route["subnet"]
                   and (route["subnet"].prefixlen > 0 or next_hop in ONLY_BY_DEFAULT.values())]
        for route in sorted(matches, key=lambda route: route.get("metric", 0)):
            if route["subnet"].prefixlen < max(each["subnet"].prefixlen for each in matches):
                continue
            if route.get("type") == "unreachable" or route.get("dev") == "lo":
                break
            if live := {path.get("gateway", next_hop) for path in route.get("nexthops", [route])
                        if path["dev"] in self.working and "dead" not in path["flags"]}:
                is_on_link = next_hop in live and route["subnet"].num_addresses > 1
                return 0 if is_on_link else route.get("metric", 0), live
        return 0, set()

    def is_connected(self, prefix: str) -> bool:
        return any(str(own.network) == prefix and link in self.working
                   for link, own in self.addresses)

    def session_ipv6(self) -> set[str]:
        return {str(own.ip) for link, own in self.addresses if link == "eth0" and own.version == 6}


class Trial:
    """The sessions run on eth0, and name next hops on two cables and beyond."""

    def __init__(self, network: Network, seed: int, has_fib: bool) -> None:
        self.random = random.Random(seed)
        self.border = Border(network)
        self.host = self.border.host
        self.has_fib = has_fib
        self.border.kestrel.more_config = "[fib]\n" if has_fib else ""
        self.providers = (self.border.first, self.border.second)
        self.far = network.host()
        self.cables = {number: Cable(number, self.host, self.far) for number in CABLES}
        self.offers: dict[tuple[str, int], str] = {}
        for version, loopback in LOOPBACKS.items():
            self.host.ip(f"route add {loopback} via {on_cable(1, version, 2)}")
        wait_equal(lambda: Listing(self.host).working, {"eth0", "cable1", "cable2"})
        self.border.start()
        for provider in (0, 1):
            for version in (4, 6):
                prefixes = [prefix for prefix in PREFIXES if ip_version(prefix) == version]
                next_hops = self.random.sample(self.next_hops(version), 4) * 2
                for prefix, next_hop in zip(prefixes, next_hops):
                    self.offer(prefix, provider, next_hop)
        for speaker in self.providers:
            wait_equal(lambda: self.border.kestrel.neighbor(speaker)["received"], len(PREFIXES))

    @staticmethod
    def next_hops(version: int) -> list[str]:
        return [LOOPBACKS[version], ONLY_BY_DEFAULT[version],
                *(on_cable(number, version, 2) for number in CABLES)]

    def offer(self, prefix: str, provider: int, next_hop: str) -> None:
        self.offers[prefix, provider] = next_hop
        announce_via(self.providers[provider], prefix, next_hop)

    def ip(self, *commands: str) -> None:
        """Linux refuses those that make no sense at the moment."""
        print(*commands, sep="; ")
        self.host.attempt("ip", "-force", "-batch", "-", stdin="\n".join(commands))

    def change_link(self, number: int, version: int) -> None:
        cable = self.cables[number]
        action = self.random.choice(["near", "far", "repair", "repair", "replace"])
        print(action, number)
        if action == "replace":
            self.ip(f"link delete cable{number}")
            self.cables[number] = Cable(number, self.host, self.far)
        elif action == "repair":
            cable.near.set_up(True)
            cable.far.set_up(True)
        else:
            getattr(cable, action).set_up(False)

    def change_address(self, number: int, version: int) -> None:
        length = 24 if version == 4 else 64
        verb = self.random.choice(["add", "add", "delete"])
        self.ip(self.random.choice([
            f"address {verb} {on_cable(number, version, 1)}/{length} dev cable{number}",
            f"address {verb} {LANS[version].format(1)} dev cable2 metric 1024",
            f"address {self.random.choice(['add', 'delete'])} {LOOPBACKS[version]} dev lo",
            f"address {self.random.choice(['add', 'delete'])} fd00::{number}/64 dev eth0"]))

    def change_route(self, number: int, version: int) -> None:
        target = self.random.choice([LOOPBACKS[version], "0.0.0.0/0" if version == 4 else "::/0"])
        where = f"{target} metric {self.random.choice([10, 20])}"
        gateway, object_id = on_cable(number, version, 7), 10 * number + version
        paths = " ".join(f"nexthop via {on_cable(each, version, 8)}" for each in CABLES)
        self.ip(*self.random.choice([
            [f"route replace {where} via {gateway}"], [f"route replace {where} {paths}"],
            [f"route replace {where} dev cable{number}"], [f"route replace unreachable {where}"],
            [f"nexthop replace id {object_id} via {gateway} dev cable{number}",
             f"route replace {where} nhid {object_id}"],
            [f"nexthop delete id {object_id}"], [f"route delete {target}"]]))

    def change_offer(self, number: int, version: int) -> None:
        prefix = self.random.choice([each for each in PREFIXES if ip_version(each) == version])
        self.offer(prefix, number - 1, self.random.choice(self.next_hops(version)))

    def damage(self, number: int, version: int) -> None:
        self.ip(self.random.choice([
            f"route delete {self.random.choice(PREFIXES)} protocol 179",
            *(f"nexthop delete id {each['id']}" for each in kernel_nexthops(self.host)[:number])]))

    def play_round(self) -> None:
        """The daemon sleeps through some rounds, and so hears of their changes all at once."""
        changes: list[Callable[[int, int], None]] = [
            self.change_link, self.change_address, self.change_address, self.change_route,
            self.change_route, self.change_offer, self.damage]
        process = self.border.kestrel.process
        process.send_signal(self.random.choice([signal.SIGSTOP, signal.SIGCONT, signal.SIGCONT]))
        for _ in range(self.random.randint(1, 6)):
            self.random.choice(changes)(self.random.choice(CABLES), self.random.choice([4, 6]))
        process.send_signal(signal.SIGCONT)

    def print_host(self) -> None:
        print(self.host.run("ip", "-batch", "-", stdin="address\nroute show table all\nnexthop\n"))

    def faults(self) -> list[str]:
        listing = Listing(self.host)
        installed = kernel_prefixes(self.host)
        return [f"{prefix}: {fault}" for prefix in PREFIXES
                if (fault := self.fault(prefix, listing, prefix in installed))]

    def fault(self, prefix: str, listing: Listing, is_installed: bool) -> str | None:
        ways = [(provider.asn, *listing.way_to(self.offers[prefix, index]))
                for index, provider in enumerate(self.providers)]
        if self.has_fib:
            ways.sort(key=lambda way: way[1])
        usable = [(asn, gateways) for asn, _, gateways in ways if gateways or not self.has_fib]
        if is_installed != bool(self.has_fib and usable and not listing.is_connected(prefix)):
            return f"{'in' if is_installed else 'not in'} the kernel, with offers {usable}"
        inside = str(ipaddress.ip_network(prefix)[9])
        if is_installed and (gateway := gateway_to(self.host, inside)) not in usable[0][1]:
            return f"forwarded to {gateway}, with offers {usable}"

        ours = {self.host.ipv4} if ip_version(prefix) == 4 else listing.session_ipv6()
        if not ours and not self.has_fib:
            ours = {f"::ffff:{self.host.ipv4}"}
        route = self.border.customer.session.routes.get(prefix)
        sent = route and (route.path[1], route.next_hop)
        right = [(asn, own) for asn, _ in usable[:1] for own in ours]
        is_right = sent in right if right else sent is None
        return None if is_right else f"sent as {sent}, and not as one of {right}"


@pytest.mark.parametrize("has_fib", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_the_kernel_and_the_wire_follow_the_host(network: Network, seed: int,
                                                 has_fib: bool) -> None:
    trial = Trial(network, seed, has_fib)
    network.callback(trial.print_host)
    for number in range(ROUNDS):
        print("round", number)
        trial.play_round()
        wait_equal(trial.faults, [])
    trial.border.kestrel.assert_never_reset(*trial.providers, trial.border.customer)
