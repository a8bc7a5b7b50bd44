"""With `weights = "bandwidth"`, next hops share traffic by the link bandwidth community."""

import re
import struct
from collections.abc import Mapping

from harness import wire
from harness.border import end_table
from harness.kernel import gateways_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import serve, who_answers
from harness.paths import REPOSITORY
from harness.peers import Bird, Frr
from harness.router import Router
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

SERVICE = "198.18.0.0/16"
WEIGHTED = '[fib]\nmultipath = 8\nweights = "bandwidth"\n'


def bandwidth(megabits: float, kind: int = 0x4004) -> dict[int, bytes]:
    return {wire.EXTENDED_COMMUNITIES: struct.pack("!HHf", kind, 1, megabits * 125_000)}


def wait_parts(kestrel: Kestrel, expected: Mapping[Router, int]) -> list[str | None]:
    """Until each has so many of the kernel's 120 buckets. Returns each flow's gateway."""
    def parts() -> dict[str, int]:
        route = kestrel.host.run("ip", "route", "show", SERVICE)
        group = re.search(r"nhid (\d+)", route)
        listed = kestrel.host.attempt("ip", "nexthop", "bucket", "show", "id",
                                      group[1] if group else "1").stdout
        gateways = dict(re.findall(r"id (\d+) via (\S+)", kestrel.host.run("ip", "nexthop")))
        owners = [gateways.get(owner, "") for owner in re.findall(r"nhid (\d+)", listed)]
        return {owner: owners.count(owner) for owner in owners}
    wait_equal(parts, {router.address: count for router, count in expected.items()})
    kestrel.wait_settled()
    return gateways_to(kestrel.host, SERVICE, 1000)


def movers(before: list[str | None], after: list[str | None]) -> set[tuple[str | None, str | None]]:
    return {(old, new) for old, new in zip(before, after, strict=True) if old != new}


def test_shares_follow_bandwidths_and_other_flows_stay(network: Network) -> None:
    kestrel = Upgradable(network)
    kestrel.more_config = "[fib]\nmultipath = 8\n"
    servers = [Speaker(network, 64501).attach(kestrel, "customer") for _ in range(3)]
    small, middle, large = servers
    start_with(kestrel, *servers)
    for server, more in zip(servers, [bandwidth(100), bandwidth(200, 0x0004), bandwidth(300)]):
        server.announce(SERVICE, more=more)
        end_table(server)
    even = wait_parts(kestrel, dict.fromkeys(servers, 40))

    kestrel.more_config = WEIGHTED
    kestrel.write_config()
    assert kestrel.query("plan")[0]["shared_differently"] == 1
    kestrel.reload()
    flows = wait_parts(kestrel, {small: 20, middle: 40, large: 60})
    assert movers(even, flows) == {(small.address, large.address)}
    assert "50% of the traffic, for its bandwidth of 300 Mbit/s" in kestrel.ctl("explain", SERVICE)
    kestrel.upgrade()
    assert wait_parts(kestrel, {small: 20, middle: 40, large: 60}) == flows

    large.disconnect()
    fewer = wait_parts(kestrel, {small: 40, middle: 80})
    assert {old for old, _ in movers(flows, fewer)} == {large.address}
    large.connect(kestrel)
    large.announce(SERVICE, more=bandwidth(900))
    flows = wait_parts(kestrel, {small: 10, middle: 20, large: 90})
    assert {new for _, new in movers(fewer, flows)} == {large.address}

    small.announce(SERVICE, more=bandwidth(float("nan")))
    wait_parts(kestrel, dict.fromkeys(servers, 40))
    assert "not every route has a bandwidth" in kestrel.ctl("explain", SERVICE)


def test_the_manuals_example_shares_real_packets(network: Network) -> None:
    manual = (REPOSITORY / "docs/paths.md").read_text()
    kestrel = Kestrel(network)
    kestrel.more_config = manual.split("### Weights")[1].split("```toml")[1].split("```")[0]
    links = {name: Speaker(network, 64501).attach(kestrel, "provider", **{"import": name})
             for name in ("fast-link", "slow-link")}
    start_with(kestrel, *links.values())
    for name, link in links.items():
        serve(link.host, "198.18.0.1", name)
        link.announce(SERVICE)
        end_table(link)
    wait_parts(kestrel, {links["fast-link"]: 96, links["slow-link"]: 24})
    kestrel.host.run("sysctl", "net.ipv4.fib_multipath_hash_policy=1")
    answers = [who_answers(kestrel.host, "198.18.0.1") for _ in range(500)]
    assert 40 < answers.count("slow-link") < 170 and answers.count("fast-link") > 300


def test_frr_and_bird_give_their_bandwidths_and_frr_reads_ours(network: Network) -> None:
    kestrel, frr, bird = Kestrel(network, originate=["192.0.2.0/24"]), Frr(network, 64501), Bird(
        network, 64502)
    kestrel.add_neighbor(frr, "provider", export="out")
    kestrel.add_neighbor(bird, "provider")
    kestrel.more_config = WEIGHTED + '[[policy.out]]\nadd_communities = "bandwidth:400"'
    kestrel.start()
    frr.start(kestrel)
    bird.start(kestrel)
    frr.command("configure", "route-map own-next-hop-4 permit 1", "set extcommunity bandwidth 24")
    frr.announce(SERVICE)
    bird.announce(SERVICE, "bgp_ext_community.add((generic, 0x0004fbf6, 0x49742400));")  # 8 Mbit/s
    wait_parts(kestrel, {frr: 90, bird: 30})
    wait_equal(lambda: "(400.000 Mbps)" in frr.command("show bgp ipv4 unicast 192.0.2.0/24"), True)
