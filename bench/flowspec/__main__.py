"""How soon FlowSpec's rules are installed, and what they cost a packet and a full table."""

import argparse
import socket
import time
from collections.abc import Callable

from harness import flowspec as flow
from harness import tables
from harness.control import RawClient
from harness.flowspec import FlowSpeaker
from harness.kestrel import Kestrel
from harness.network import Network, enter_user_namespace
from harness.packets import forward_packets
from harness.speaker import start_with
from harness.upgrades import Upgradable

RULES = 10_000
NTP = flow.component(flow.PROTOCOL, (flow.EQUAL, 17)) + flow.component(flow.SOURCE_PORT,
                                                                       (flow.EQUAL, 123))
VICTIM = flow.towards("10.1.0.7/32")
# The packets go to 10.1.0.7, and match none of the rules.
SHAPES: dict[str, tuple[int, Callable[[int], bytes]]] = {
    "destinations": (4, lambda at: flow.towards(f"10.1.{at // 256}.{at % 256}/32") + NTP),
    "IPv6 destinations": (6, lambda at: flow.towards(f"2a00::{at:x}/128") + NTP),
    "sources for one destination": (4, lambda at: VICTIM + flow.pattern(
        flow.SOURCE, f"12.{at // 256}.{at % 256}.0/24")),
    "sources of nine lengths": (4, lambda at: VICTIM + flow.pattern(
        flow.SOURCE, f"12.{at // 256}.{at % 256}.0/{24 + at % 9}")),
    "ports for one destination": (4, lambda at: VICTIM + flow.component(
        flow.DESTINATION_PORT, (flow.EQUAL, 100 + at)))}


def seconds_until_settled(kestrel: Kestrel, shop: FlowSpeaker, data: bytes, more: int = 0) -> float:
    """A route follows the data, to tell when all of it has been read. `more` are in the data."""
    routes = kestrel.summary()["routes"]
    began = time.monotonic()
    shop.send(data + shop.announcement([f"2a01:{routes >> 16:x}:{routes % 65536:x}::/48"]))
    while True:
        client = RawClient.asking(kestrel, "show", "summary")
        summary, = client.records()
        client.close()
        if summary["routes"] == routes + more + 1 and summary["settled"]:
            return time.monotonic() - began
        time.sleep(0.003)


def offers(shop: FlowSpeaker, version: int, rules: list[bytes]) -> bytes:
    return b"".join(shop.offer(flow.framed(rule), version) for rule in rules)


def router_with_customer(network: Network) -> tuple[Upgradable, FlowSpeaker]:
    kestrel = Upgradable(network)
    kestrel.more_config = "[flowspec]\ninstall = true"
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer", max_filters=2 * RULES,
                                              max_prefixes=2_000_000)
    start_with(kestrel, shop)
    seconds_until_settled(kestrel, shop, shop.announcement(["10.1.0.0/16"])
                          + shop.announcement(["2a00::/32"]), 2)
    return kestrel, shop


def nanoseconds_a_packet(sender: socket.socket, target: str) -> float:
    """Linux forwards each within the call. The best round is the least disturbed."""
    def one_round() -> float:
        began = time.perf_counter_ns()
        for _ in range(200):
            sender.sendto(b"x" * 18, (target, 9))
        return (time.perf_counter_ns() - began) / 200
    return min(one_round() for _ in range(200))


def measure_shape(name: str) -> None:
    version, rule = SHAPES[name]
    target, family = ("10.1.0.7", socket.AF_INET) if version == 4 else ("2a00::7", socket.AF_INET6)
    with Network() as network:
        kestrel, shop = router_with_customer(network)
        forward_packets(kestrel.host)
        nobody = "10.0.0.99" if version == 4 else "fd00::99"
        kestrel.host.ip("link add sink up type veth peer name drain", "link set drain up",
                        f"neighbor add {nobody} dev sink lladdr 02:00:00:00:00:01",
                        f"route add {target} via {nobody} dev sink onlink")
        shop.host.ip(f"route add {target} via {kestrel.host.address(version)}")
        with shop.host.entered():
            sender = network.enter_context(socket.socket(family, socket.SOCK_DGRAM))
        before, memory = nanoseconds_a_packet(sender, target), kestrel.memory_kib()
        all_rules = seconds_until_settled(kestrel, shop,
                                          offers(shop, version, list(map(rule, range(RULES)))))
        one_more = seconds_until_settled(kestrel, shop, offers(shop, version, [rule(RULES)]))
        after, memory = nanoseconds_a_packet(sender, target), kestrel.memory_kib() - memory
        began = time.monotonic()
        kestrel.ctl("--json", "show", "filters")
        listing = time.monotonic() - began
        assert len(flow.installed(kestrel)) == RULES + 1
        print(f"{name}: installed in {all_rules:.3f} s, one more in {one_more:.3f} s, listed in "
              f"{listing:.2f} s, {memory >> 10} MiB; a packet takes {before:.0f} ns without and "
              f"{after:.0f} ns with; an upgrade pauses {kestrel.upgrade()['paused_seconds']:.2f} s")


def measure_table(size: int, has_rules: bool) -> None:
    with Network() as network:
        kestrel, shop = router_with_customer(network)
        if has_rules:
            rules = [flow.towards(tables.prefix(at * (size // RULES))) for at in range(RULES)]
            seconds_until_settled(kestrel, shop, offers(shop, 4, rules))
        table = seconds_until_settled(kestrel, shop, tables.announcements(shop, range(size)), size)
        assert len(flow.installed(kestrel)) == RULES * has_rules
        narrow, wide = (seconds_until_settled(kestrel, shop, offers(shop, 4, [flow.towards(one)]))
                        for one in ("10.1.1.0/24", "10.1.0.0/16"))
        print(f"{size} routes beside {RULES * has_rules} rules: {table:.2f} s; then a rule for a "
              f"/24 in {narrow:.3f} s, and for a /16 in {wide:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(prog="flowspec", description=__doc__)
    parser.add_argument("--routes", type=int, default=1_000_000)
    options = parser.parse_args()
    enter_user_namespace()
    for name in SHAPES:
        measure_shape(name)
    for has_rules in (False, True):
        measure_table(options.routes, has_rules)


if __name__ == "__main__":
    main()
