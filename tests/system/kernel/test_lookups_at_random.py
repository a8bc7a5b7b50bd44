"""Seeded changes to links, addresses, routes, rules and objects, judged by `ip route get`.

Subnets overlap and metrics tie. Each learned prefix must go where Linux sends packets for its next
hop, and be announced just when it does.
"""

import ipaddress
import json
import os
import random
import signal
from typing import Any

import pytest

from harness.border import Border, announce_via
from harness.cable import Cable
from harness.kernel import route_to
from harness.network import Network
from harness.waiting import wait_equal

# In seed 2019 a rule suppresses a dead route that has an unreachable one behind it. In 29 and
# 2085, Linux picks a route that leads nowhere, and so does not name it.
SEEDS = sorted({29, 2019, 2085, *range(int(os.environ.get("KESTREL_HOST_SEEDS", 4)))})
ROUNDS = 30
CABLES = (1, 2, 3)
HOPS = {4: ["172.16.0.9", "172.16.1.9", "172.16.16.9"],
        6: ["fd00:aa::9", "fd00:aa:0:1::9", "fd00:aa:0:10::9"]}
LENGTHS = {4: (16, 20, 24, 32), 6: (48, 60, 64, 128)}
PREFIXES = {hop: f"20.0.{index}.0/24" if version == 4 else f"2001:db8:{index + 1}::/48"
            for version, hops in HOPS.items() for index, hop in enumerate(hops)}

Way = tuple[str, str]  # a link and a gateway


class Trial:
    def __init__(self, network: Network, seed: int) -> None:
        self.random = random.Random(seed)
        self.border = Border(network)
        self.host = self.border.host
        self.far = network.host()
        self.tables = ["main", "main", "7"]
        # A host that does not forward also weighs which IPv6 gateways have answered.
        self.host.run("sysctl", "net.ipv6.conf.all.forwarding=1",
                      f"net.ipv4.nexthop_compat_mode={seed // 2 % 2}")
        if seed % 2:
            self.border.kestrel.more_config += "table = 100\n"
            self.tables.append("100")
            for version in HOPS:
                self.ip(version, "rule add pref 1000 lookup 100")
        self.cables = {number: Cable(number, self.host, self.far) for number in CABLES}
        self.border.start()
        for hop, prefix in PREFIXES.items():
            announce_via(self.border.first, prefix, hop)

    def ip(self, version: int, *commands: str) -> None:
        """Linux refuses those that make no sense at the moment."""
        for command in commands:
            if self.host.attempt("ip", f"-{version}", *command.split()).returncode == 0:
                print(f"ip -{version}", command)

    def subnet(self, version: int) -> str:
        hop, length = self.random.choice(HOPS[version]), self.random.choice(LENGTHS[version])
        return str(ipaddress.ip_network(f"{hop}/{length}", strict=False))

    def gateway(self, version: int, number: int) -> str:
        last = self.random.choice([7, 8])
        address = f"192.168.{number}.{last}" if version == 4 else f"fd00:{number}::{last}"
        return f"via {address} dev cable{number}"

    def change_link(self, version: int, number: int) -> None:
        cable = self.cables[number]
        action = self.random.choice(["near", "far", "repair", "repair", "repair", "replace"])
        print(action, number)
        if action == "replace":
            self.ip(version, f"link delete cable{number}")
            self.cables[number] = Cable(number, self.host, self.far)
        elif action == "repair":
            cable.near.set_up(True)
            cable.far.set_up(True)
        else:
            getattr(cable, action).set_up(False)

    def change_setting(self, version: int, number: int) -> None:
        link = self.random.choice(["all", f"cable{number}"])
        print(self.host.run("sysctl", f"net.ipv{version}.conf.{link}.ignore_routes_with_linkdown="
                                      f"{self.random.randint(0, 1)}"), end="")

    def change_address(self, version: int, number: int) -> None:
        own = self.random.choice(HOPS[version])[:-1] + str(number)
        verb = self.random.choice(["add", "add", "delete"])
        self.ip(version, f"address {verb} {own}/{self.random.choice(LENGTHS[version][:3])} "
                         f"dev cable{number}{' nodad' if version == 6 else ''}")

    def change_route(self, version: int, number: int) -> None:
        where = (f"{self.subnet(version)} table {self.random.choice(self.tables)} "
                 f"metric {self.random.choice([0, 0, 256] if version == 4 else [256, 256, 10])}")
        verb = self.random.choice(["append", "append", "prepend", "replace", "delete"])
        via = self.gateway(version, number)
        paths = " ".join(f"nexthop {self.gateway(version, each)}"
                         for each in self.random.sample(CABLES, 2))
        self.ip(version, self.random.choice([
            f"route {verb} {where} {via}", f"route {verb} {where} {via} mtu 1400",
            f"route {verb} {where} {paths}", f"route {verb} {where} dev cable{number}",
            f"route {verb} {where} nhid {10 * self.random.randint(1, 4) + version}",
            f"route {verb} {self.random.choice(['unreachable', 'throw'])} {where}",
            f"route delete {where}"]))

    def change_object(self, version: int, number: int) -> None:
        plain = f"id {10 * number + version}"
        members = "/".join(str(10 * each + version) for each in self.random.sample(CABLES, 2))
        self.ip(version, self.random.choice([
            *[f"nexthop replace {plain} {self.gateway(version, number)}"] * 3,
            f"nexthop replace {plain} blackhole", f"nexthop delete {plain}"]))
        if self.random.random() < 0.3:
            self.host.attempt("ip", "nexthop", "replace", "id", str(40 + version), "group", members)

    def change_rule(self, version: int, number: int) -> None:
        place, to = f"pref {self.random.choice([500, 600, 2000])}", f"to {self.subnet(version)}"
        shortest = self.random.choice(LENGTHS[version][:3])
        self.ip(version, self.random.choice([
            f"rule add {place} lookup 7", f"rule add {place} {to} lookup 7",
            f"rule add {place} not {to} lookup 7", f"rule add {place} fwmark 1 lookup 7",
            f"rule add {place} not fwmark 1 lookup 7", f"rule add {place} {to} prohibit",
            f"rule add {place} {to} goto 32766",
            f"rule add {place} lookup main suppress_prefixlength {shortest}",
            *[f"rule delete {place}"] * 6]))

    def play_round(self) -> None:
        """The daemon sleeps through some rounds, and so hears of their changes all at once."""
        changes = [self.change_link, self.change_setting, self.change_address, self.change_rule,
                   self.change_object, self.change_object, *[self.change_route] * 8]
        process = self.border.kestrel.process
        process.send_signal(self.random.choice([signal.SIGSTOP, signal.SIGCONT, signal.SIGCONT]))
        for _ in range(self.random.randint(1, 12)):
            self.random.choice(changes)(self.random.choice([4, 6]), self.random.choice(CABLES))
        process.send_signal(signal.SIGCONT)

    def listed(self, *words: str) -> list[dict[str, Any]]:
        result = self.host.attempt("ip", "-json", *words)
        return list(json.loads(result.stdout)) if result.returncode == 0 else []

    def ways_to(self, address: str) -> set[Way]:
        """Every path of the route that Linux picks."""
        def paths_of(route: dict[str, Any]) -> list[dict[str, Any]]:
            ids = [route["nhid"]] if "nhid" in route else [
                member["id"] for member in route.get("group", [])]
            if ids:
                return [path for each in ids
                        for found in self.listed("nexthop", "get", "id", str(each))
                        for path in paths_of(found)]
            return list(route.get("nexthops", [route]))
        return {(path["dev"], path.get("gateway", address))
                for path in paths_of(route_to(self.host, address, "fibmatch"))
                if "dev" in path and path["dev"] != "lo"}

    def faults(self) -> list[str]:
        working = {link["ifname"] for link in self.listed("link") if link["operstate"] == "UP"}
        return [f"{prefix} by {hop}: {fault}" for hop, prefix in PREFIXES.items()
                if (fault := self.fault(prefix, hop, working))]

    def fault(self, prefix: str, hop: str, working: set[str]) -> str | None:
        ours = self.ways_to(str(ipaddress.ip_network(prefix)[1]))
        linux = self.ways_to(hop)
        live = {way for way in linux if way[0] in working}
        if linux and not live:  # Linux clings to a dead route, and a working standby may serve
            is_right = all(link in working for link, _ in ours)
        else:
            is_right = ours <= live and bool(ours) == bool(live)
        if not is_right:
            return f"goes by {ours}, and its next hop by {linux}"
        route = self.host.attempt(
            "ip", "-6" if ":" in prefix else "-4", "route", "show", "table", "all", prefix).stdout
        is_announced = prefix in self.border.customer.session.routes
        if is_announced != (bool(ours) or "blackhole" in route):
            return f"{'' if is_announced else 'not '}announced, and goes by {ours}"
        return None

    def print_host(self) -> None:
        print(self.host.run("ip", "-batch", "-", stdin="route show table all\nnexthop\nrule\n"),
              self.host.run("ip", "-6", "rule"))


@pytest.mark.parametrize("seed", SEEDS)
def test_routes_go_where_linux_sends_their_next_hops(network: Network, seed: int) -> None:
    trial = Trial(network, seed)
    network.callback(trial.print_host)
    for number in range(ROUNDS):
        print("round", number)
        trial.play_round()
        wait_equal(trial.faults, [])
    trial.border.kestrel.assert_never_reset(trial.border.first, trial.border.customer)
