"""A customer has an address discarded, and real packets stop."""

import pytest

from harness import wire
from harness.border import INSIDE, INSIDE6, OTHER, PREFIX, PREFIX6, Border, announce_via, end_table
from harness.control import failure
from harness.examples import start_example
from harness.kernel import kernel_routes
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.packets import forward_packets, serve, who_answers
from harness.peers.bird import Bird
from harness.peers.frr import Frr
from harness.speaker import Speaker, start_with
from harness.stayrtr import StayRtr
from harness.waiting import wait_equal

BLACKHOLE = {wire.COMMUNITIES: wire.u16(65535, 666)}
SPACE, TARGET, BYSTANDER = "11.0.0.0/24", "11.0.0.7", "11.0.0.8"
SPACE6, TARGET6 = "2a00:1::/32", "2a00:1::7"
MISORIGINATED = "12.0.0.0/24"


def discarded(host: Host) -> set[str]:
    rtn_blackhole = "6"
    return {route["dst"] for route in kernel_routes(host)
            if route.get("type") in ("blackhole", rtn_blackhole)}


@pytest.mark.parametrize("make", [Bird, Frr])
def test_the_example_stops_an_attack(network: Network, make: type[Bird] | type[Frr]) -> None:
    edge, customer, transit = Kestrel(network), Bird(network, 64501), make(network, 64502)
    internal = Kestrel(network, internet_baseline=True)
    deaf = Bird(network, 64503)
    cache = StayRtr(network, [(SPACE, 24, 64501), (SPACE6, 32, 64501), (MISORIGINATED, 24, 7)])
    cache.start()
    edge.host.write("shop-prefixes.txt", f"{SPACE}\n{SPACE6}\n{MISORIGINATED}\n")
    start_example(edge, "blackhole.toml", {"10.0.0.9:323": cache.endpoint})
    internal.add_neighbor(edge, None)
    internal.add_neighbor(deaf, "provider")
    internal.more_config = "[fib]"
    internal.start()
    for peer, neighbor in [(customer, edge), (transit, edge), (deaf, internal)]:
        peer.start(neighbor)
    for address in (TARGET, BYSTANDER, TARGET6):
        serve(customer.host, address, "victim")
    for router, attacker in [(edge, transit), (internal, deaf)]:
        forward_packets(router.host)
        attacker.host.ip(f"route add {SPACE} via {router.host.ipv4}",
                         f"route add {SPACE6} via {router.host.ipv6}")

    def answers() -> list[bool]:
        return [who_answers(attacker.host, address) is not None
                for attacker in (transit, deaf) for address in (TARGET, TARGET6, BYSTANDER)]

    customer.announce(SPACE)
    customer.announce(SPACE6)
    wait_equal(answers, [True] * 6)
    wait_equal(lambda: edge.query("show", "rpki")[0]["records"], 3)
    edge.wait_settled()

    refused = {"11.0.1.7/32": "outside the listed prefixes", "12.0.0.7/32": "no-invalids"}
    requests = [f"{TARGET}/32", f"{TARGET6}/128"]
    customer.announce("11.0.0.9/32")
    for prefix in [*refused, *requests]:
        customer.announce(prefix, "bgp_community.add((65535, 666));")
    wait_equal(answers, [False, False, True] * 2)
    wait_equal(lambda: set(transit.routes()), {SPACE, SPACE6, *requests})
    wait_equal(lambda: set(deaf.routes()), {SPACE, SPACE6})
    for router in (edge, internal):
        wait_equal(lambda: discarded(router.host), {TARGET, TARGET6})
    wait_equal(lambda: edge.neighbor(customer)["received"], 7)
    for prefix, reason in {**refused, "11.0.0.9/32": "longer than /24"}.items():
        assert reason in edge.query("show", "route", prefix)[0]["reason"]
    explanation = internal.ctl("explain", TARGET)
    assert "which discards" in explanation and "with blackhole = true" in explanation

    for prefix in requests:
        customer.withdraw(prefix)
    wait_equal(answers, [True] * 6)
    wait_equal(lambda: set(transit.routes()), {SPACE, SPACE6})


def allow_blackholes(border: Border) -> None:
    allowed = border.host.write("allowed", f"{PREFIX}\n{PREFIX6}\n0.0.0.0/0\n")
    border.kestrel.neighbors[2] |= {"blackhole": True, "allow_prefixes_file": str(allowed)}


def test_plan_and_reload_turn_it_on_and_off_without_a_reset(network: Network) -> None:
    border = Border(network)
    kestrel = border.kestrel
    allow_blackholes(border)
    provider, _, customer = kestrel.neighbors
    customer["blackhole"] = False
    border.start()
    border.customer.announce(f"{INSIDE}/32", "11.0.0.1/32", more=BLACKHOLE)
    wait_equal(lambda: kestrel.neighbor(border.customer)["received"], 2)

    def change(neighbor: dict[str, object], is_on: bool) -> list[int]:
        neighbor["blackhole"] = is_on
        kestrel.write_config()
        lines = [line for line in kestrel.query("plan") if line["kind"] == "neighbor"]
        kestrel.reload()
        return [sum(line[f"{stage}_gained"] - line[f"{stage}_lost"] for line in lines)
                for stage in ("accepted", "advertised")]

    assert change(customer, True) == [1, 0]
    wait_equal(lambda: discarded(border.host), {INSIDE})
    assert change(provider, True) == [0, 1]
    assert border.first.wait_route(f"{INSIDE}/32").value(wire.COMMUNITIES) == wire.u16(65535, 666)
    assert change(provider, False) == [0, -1]
    wait_equal(border.first.routes, {})
    assert change(customer, False) == [-1, 0]
    wait_equal(lambda: discarded(border.host), set())
    assert not any(update.announced for update in border.second.session.updates)
    kestrel.assert_never_reset(border.first, border.customer)


@pytest.mark.parametrize("prefix, inside, version", [(PREFIX, INSIDE, 4), (PREFIX6, INSIDE6, 6)])
def test_a_route_turns_into_a_blackhole_and_back(network: Network, prefix: str, inside: str,
                                                 version: int) -> None:
    border = Border(network)
    allow_blackholes(border)
    border.start()
    border.first.announce(prefix)
    for _ in range(2):
        border.customer.announce(prefix)
        border.wait_gateway(inside, border.customer.host.address(version))
        border.customer.announce(prefix, more=BLACKHOLE)
        wait_equal(lambda: [route.get("dev") for route in kernel_routes(border.host)], ["lo"])
        assert discarded(border.host) == {prefix}
    border.customer.disconnect()
    border.wait_gateway(inside, border.first.host.address(version))
    assert not discarded(border.host)


def test_no_export_keeps_a_request_from_providers_at_every_router(network: Network) -> None:
    border = Border(network)
    allow_blackholes(border)
    internal = Kestrel(network)
    internal.add_neighbor(border.kestrel, None)
    border.kestrel.add_neighbor(internal, None)
    provider = Speaker(network, 64504).attach(internal, "provider", blackhole=True)
    internal.start()
    provider.connect(internal)
    border.start()
    border.customer.announce("192.0.2.1/32", more={
        wire.COMMUNITIES: wire.u16(65535, 666, 65535, 65281)})
    border.customer.announce("192.0.2.2/32", more=BLACKHOLE)
    wait_equal(lambda: len(internal.routes()), 2)
    internal.wait_settled()
    wait_equal(lambda: set(provider.routes()), {"192.0.2.2/32"})
    assert "which discards" in internal.ctl("explain", "192.0.2.1")


@pytest.mark.parametrize("prefix, inside, next_hop, around, version", [
    (PREFIX, INSIDE, "172.16.0.1", "172.16.0.0/16", 4),
    (PREFIX6, INSIDE6, "fd01::1", "fd01::/64", 6)])
def test_a_next_hop_with_a_discard_route_of_its_own_discards(
        network: Network, prefix: str, inside: str, next_hop: str, around: str,
        version: int) -> None:
    border = Border(network)
    border.host.ip(f"route add blackhole {around}")
    border.start()
    announce_via(border.first, prefix, next_hop)
    border.second.announce(prefix, path=[64502, 7])
    border.wait_gateway(inside, border.second.host.address(version))
    border.host.ip(f"route add blackhole {next_hop}")
    wait_equal(lambda: discarded(border.host), {prefix})
    assert "its next hop has a discard route" in border.kestrel.ctl("explain", prefix)
    border.host.ip(f"route replace {next_hop} via {border.first.host.address(version)}")
    border.wait_gateway(inside, border.first.host.address(version))
    border.host.ip(f"route replace blackhole {next_hop}")
    wait_equal(lambda: discarded(border.host), {prefix})
    border.host.ip(f"route delete {next_hop}")
    border.wait_gateway(inside, border.second.host.address(version))


def test_the_next_hop_that_counts_is_the_one_that_a_rule_sets(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add blackhole 172.16.0.1")
    border.kestrel.neighbors[0]["import"] = "discard"
    border.kestrel.more_config += "[[policy.discard]]\nset_next_hop = '172.16.0.1'\n"
    border.start()
    border.first.announce(PREFIX)
    announce_via(border.first, OTHER, "172.17.0.1")
    wait_equal(lambda: discarded(border.host), {PREFIX, OTHER})


def test_our_own_request_goes_only_to_those_that_agreed(network: Network) -> None:
    border, host = Border(network), f"{INSIDE}/32"
    kestrel = border.kestrel
    peer = Speaker(network, 64504).attach(kestrel, "peer")
    border.start()
    peer.connect(kestrel)
    end_table(peer)
    outsiders = [border.first, border.second, border.customer, peer]

    said = kestrel.ctl("announce", host, "blackhole")
    kestrel.wait_settled()
    kestrel.ctl("announce", OTHER)
    for outsider in outsiders:
        wait_equal(lambda: set(outsider.routes()), {OTHER})
    assert "No neighbor gets the request" in said

    kestrel.neighbors[1]["blackhole"] = True
    kestrel.reload()
    border.second.wait_route(host)
    assert kestrel.query("announce", host, "blackhole")[0]["sent_to"] == [border.second.address]
    exports = [line for line in kestrel.query("explain", host) if line["kind"] == "export"]
    assert [line["sent"] for line in exports] == [False, True, False, False]


def test_an_internal_neighbor_of_any_make_keeps_our_own_request_inside(network: Network) -> None:
    kestrel = Kestrel(network, originate=[f"{INSIDE}/32 blackhole"])
    internal = Speaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, internal)
    assert internal.wait_route(f"{INSIDE}/32").value(wire.COMMUNITIES) == wire.u16(
        65535, 666, 65535, 65281)
    assert "without [fib], this host's routes still forward it" in kestrel.ctl("explain", INSIDE)


@pytest.mark.parametrize("setup, is_forwarded", [
    (f"route add {PREFIX} via 10.0.0.99", False), (f"route add {INSIDE} via 10.0.0.99", True),
    ("address add 192.0.2.9/24 dev eth0", True), (f"address add {INSIDE}/32 dev lo", True)])
def test_announce_and_explain_say_whether_the_host_still_forwards(network: Network, setup: str,
                                                                  is_forwarded: bool) -> None:
    border = Border(network)
    border.host.ip(setup)
    border.start()
    answer = border.kestrel.query("announce", f"{INSIDE}/32", "blackhole")[0]
    border.kestrel.wait_settled()

    assert (border.host.attempt("ip", "route", "get", INSIDE).returncode == 0) == is_forwarded
    assert answer["forwarded_here"] == is_forwarded
    explained = border.kestrel.ctl("explain", INSIDE)
    assert ("no route of this host forwards it" not in explained) == is_forwarded


def test_the_key_is_refused_where_it_cannot_be_safe(network: Network) -> None:
    kestrel, other = Kestrel(network), Speaker(network, 64501)
    kestrel.start()
    for relationship, complaint in [("customer", "needs allow_prefixes_file"),
                                    ("peer", "is only for a customer, a provider")]:
        kestrel.neighbors.clear()
        kestrel.add_neighbor(other, relationship, blackhole=True)
        kestrel.write_config()
        assert complaint in failure(kestrel, "reload")
    assert not kestrel.query("show", "neighbors")
