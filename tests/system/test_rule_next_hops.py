"""Rules that match extended communities, and rules that match or set the next hop."""

import pytest

from harness import wire
from harness.control import failure
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

A, B, V6 = "1.0.1.0/24", "1.0.2.0/24", "2a00:1::/32"


def test_rules_match_the_extended_communities_that_bird_sets(network: Network) -> None:
    kestrel, bird = Kestrel(network), Bird(network, 64501)
    kestrel.add_neighbor(bird, "customer", **{"import": "in"})
    rule = '[[policy.in]]\nif.extended_community = {}\nthen = "reject"'
    kestrel.more_config = rule.format(
        '["rt:64501:5-9", "soo:192.0.2.1:*", "rt:4200000000:7", "0x030b000000000064"]')
    kestrel.start()
    bird.start(kestrel)
    matching = ["rt, 64501, 9", "ro, 192.0.2.1, 3", "rt, 4200000000, 7", "generic, 0x030b0000, 100"]
    others = ["rt, 64501, 10", "ro, 64501, 9", "rt, 192.0.2.1, 3", "rt, 4200000001, 7"]
    prefixes = [f"1.0.{number}.0/24" for number in range(8)]
    for prefix, community in zip(prefixes, matching + others):
        bird.announce(prefix, f"bgp_ext_community.add((rt, 1, 1)); "
                              f"bgp_ext_community.add(({community}));")
    wait_equal(lambda: kestrel.neighbor(bird)["received"], 8)
    assert set(kestrel.routes()) == set(prefixes[4:])
    assert "rule in policy.in" in kestrel.ctl("explain", prefixes[0])

    kestrel.more_config = rule.format('"soo:*:*"')
    kestrel.write_config()
    assert kestrel.query("plan")[-1] == {"kind": "total", "gained": 3, "lost": 1, "moved": 0}
    kestrel.reload()
    wait_equal(lambda: set(kestrel.routes()), set(prefixes) - {prefixes[1], prefixes[5]})


def test_a_peer_is_held_to_its_own_next_hops(network: Network) -> None:
    kestrel, bird = Kestrel(network), Bird(network, 64501)
    keys = kestrel.add_neighbor(bird, "peer", **{"import": "in"})
    other = Speaker(network, 64502).attach(kestrel, "peer", **{"import": "in"})
    kestrel.more_config = '[[policy.in]]\nunless.next_hop = "neighbor"\nthen = "reject"'
    start_with(kestrel, other)
    bird.start(kestrel)
    bird.announce(A)
    bird.announce(V6)
    other.announce(B, more={wire.NEXT_HOP: wire.packed(bird.address)})
    wait_equal(lambda: [kestrel.neighbor(one)["received"] for one in (bird, other)], [2, 1])
    wait_equal(lambda: set(kestrel.routes()), {A})

    keys["next_hops"] = [bird.host.ipv6]
    kestrel.write_config()
    assert kestrel.query("plan")[-1]["gained"] == 1
    kestrel.reload()
    wait_equal(lambda: set(kestrel.routes()), {A, V6})
    kestrel.assert_never_reset(bird)


def test_an_export_rule_sees_the_next_hop_that_was_learned(network: Network) -> None:
    kestrel = Kestrel(network)
    sender = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer", export="out")
    rule = '[[policy.out]]\nif.next_hop = "{}"\nthen = "reject"'
    kestrel.more_config = rule.format("10.0.0.128/25")
    start_with(kestrel, sender, customer)
    for third_party, usual in ((A, B), (B, A)):
        sender.announce(third_party, more={wire.NEXT_HOP: wire.packed("10.0.0.200")})
        sender.announce(usual)
        wait_equal(lambda: set(customer.routes()), {usual})

    kestrel.more_config = rule.format(sender.address)
    kestrel.reload()
    wait_equal(lambda: set(customer.routes()), {B})


def test_an_import_rule_gives_the_kernel_a_next_hop_that_resolves(network: Network) -> None:
    kestrel = Kestrel(network)
    sender = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.more_config = "[fib]\n"
    start_with(kestrel, sender)
    sender.announce(A, more={wire.NEXT_HOP: wire.packed("203.0.113.1")})
    sender.announce(V6)
    wait_equal(lambda: set(kestrel.routes()), {V6})

    kestrel.neighbors[0]["import"] = "in"
    kestrel.more_config += '[[policy.in]]\nset_next_hop = ["10.0.0.77", "fd00::77"]'
    kestrel.reload()
    wait_equal(lambda: gateway_to(kestrel.host, "1.0.1.1"), "10.0.0.77")
    wait_equal(lambda: gateway_to(kestrel.host, "2a00:1::1"), "fd00::77")
    assert {route["next_hop"] for route in kestrel.query("show", "received", sender.address)} == {
        "203.0.113.1", sender.host.ipv6}


def test_export_rules_set_keep_and_take_the_next_hop(network: Network) -> None:
    kestrel = Kestrel(network, originate=[B])
    sender = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    internal = Speaker(network, 64500).attach(kestrel, None, export="self")
    keeper = Speaker(network, 64502).attach(kestrel, "customer", export="unchanged")
    steered = Speaker(network, 64503).attach(kestrel, "customer", export="given")
    grouped = Kestrel(network, 64504)
    grouped.add_neighbor(kestrel, "provider")
    kestrel.add_neighbor(grouped, "customer", export="given")
    kestrel.more_config = "".join(
        f'[[policy.{name}]]\nset_next_hop = "{value}"\n' for name, value in (
            ("self", "self"), ("unchanged", "unchanged"), ("given", "10.0.0.77")))
    start_with(kestrel, sender, internal, keeper, steered)
    grouped.start()
    for prefix in (A, V6):
        sender.announce(prefix, path=[7])

    def next_hops(speaker: Speaker) -> list[str]:
        return [speaker.wait_route(prefix).next_hop for prefix in (A, B, V6)]

    ours, theirs = kestrel.host, sender.host
    assert next_hops(internal) == [ours.ipv4, ours.ipv4, ours.ipv6]
    assert next_hops(keeper) == [theirs.ipv4, ours.ipv4, theirs.ipv6]
    assert next_hops(steered) == ["10.0.0.77", "10.0.0.77", ours.ipv6]
    for router, listing in ((grouped, ["routes"]), (kestrel, ["advertised", steered.address])):
        wait_equal(lambda: {route["prefix"]: route["next_hop"]
                            for route in router.query("show", *listing)},
                   {A: "10.0.0.77", B: "10.0.0.77", V6: ours.ipv6})

    kestrel.more_config = kestrel.more_config.replace("10.0.0.77", "10.0.0.78")
    kestrel.write_config()
    assert {line["name"]: line["advertised_changed"] for line in kestrel.query("plan")[:-1]} == {
        steered.address: 2, grouped.address: 2}
    kestrel.reload()
    wait_equal(lambda: next_hops(steered), ["10.0.0.78", "10.0.0.78", ours.ipv6])


@pytest.mark.parametrize("rule, complaint", [
    ('set_next_hop = "self"', "needs an address"),
    ('set_next_hop = "fe80::1"', "not link-local"),
    ('set_next_hop = ["10.0.0.7", "10.0.0.8"]', "one address of each family"),
    *((f'if.extended_community = "{text}"\nset_med = 1', "is not an extended community")
      for text in ("64500:1", "xx:1:1", "rt:70000:70000", "rt:1.2.3.4:70000", "0x12", "rt::"))])
def test_a_bad_rule_is_refused(network: Network, rule: str, complaint: str) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    kestrel.neighbors = [{"address": "10.0.0.9", "asn": 7, "relationship": "peer", "import": "in"}]
    kestrel.more_config = f"[[policy.in]]\n{rule}"
    kestrel.write_config()
    assert complaint in failure(kestrel, "reload")


def test_listings_name_extended_communities_as_rules_do(network: Network) -> None:
    values = {"rt:64500:70000": "0002fbf400011170", "soo:192.0.2.1:7": "0103c00002010007",
              "rt:4200000000:7": "0202fa56ea000007", "0x030b000000000064": "030b000000000064"}
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.announce("11.0.0.0/24",
                      more={wire.EXTENDED_COMMUNITIES: bytes.fromhex("".join(values.values()))})
    wait_equal(lambda: [route.get("extended_communities") for route in
                        kestrel.query("show", "routes")], [list(values)])
    assert f"[{' '.join(values)}]" in kestrel.ctl("show", "route", "11.0.0.0/24")


def test_the_baseline_lets_a_peer_name_only_its_own_routers(network: Network) -> None:
    kestrel = Kestrel(network, internet_baseline=True)
    peer, its_other_router, provider = Speaker(network, 1), Speaker(network, 1), Speaker(network, 2)
    stranger = network.host().ipv4
    peer.attach(kestrel, "peer")
    its_other_router.attach(kestrel, "peer")
    start_with(kestrel, peer, provider.attach(kestrel, "provider"))
    foreign, of_provider = "1.0.3.0/24", "1.0.4.0/24"
    peer.announce(foreign, more={wire.NEXT_HOP: wire.packed(stranger)})
    peer.announce(A)
    peer.announce(B, more={wire.NEXT_HOP: wire.packed(its_other_router.address)})
    peer.announce(V6)
    provider.announce(of_provider, more={wire.NEXT_HOP: wire.packed(stranger)})
    usual = {A, B, V6, of_provider}
    wait_equal(lambda: set(kestrel.routes()), usual)
    assert kestrel.query("show", "route", foreign)[0]["reason_code"] == "foreign_next_hop"

    kestrel.more_config = f'[[policy.mend]]\nset_next_hop = "{peer.address}"\n'
    for key, value in {"next_hops": stranger, "import": "mend", "internet_baseline": False}.items():
        kestrel.neighbors[0][key] = value
        kestrel.reload()
        wait_equal(lambda: set(kestrel.routes()), usual | {foreign})
        del kestrel.neighbors[0][key]
        kestrel.reload()
        wait_equal(lambda: set(kestrel.routes()), usual)
