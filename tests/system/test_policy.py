"""Import and export rules on a running daemon."""

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird, Frr
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

A, B, C, D = "1.0.1.0/24", "1.0.2.0/24", "1.0.3.0/24", "1.0.4.0/24"
V6 = "2a00:1::/32"
NO_EXPORT = wire.u16(65535, 65281)


def reason(kestrel: Kestrel, prefix: str) -> str:
    offers = kestrel.query("show", "route", prefix)
    return str(offers[0]["reason"]) if offers else ""


def test_rules_filter_and_rewrite_between_bird_and_frr(network: Network) -> None:
    kestrel, bird, frr = Kestrel(network), Bird(network, 64501), Frr(network, 64502)
    kestrel.add_neighbor(bird, "customer", **{"import": "in"})
    kestrel.add_neighbor(frr, "provider", export="out")
    kestrel.more_config = f"""
        [prefix_list.theirs]
        prefixes = ["1.0.0.0/22 ge 24 le 24", "{V6}"]
        [[policy.in]]
        name = "not theirs"
        unless.prefix_list = "theirs"
        then = "reject"
        [[policy.in]]
        if.as_path = "64501 * 666"
        then = "reject"
        [[policy.out]]
        if.community = "64500:1-9"
        prepend = 2
        set_med = 77
        remove_communities = "64500:*"
        add_communities = ["7:7", "1:2:3"]
    """
    kestrel.start()
    bird.start(kestrel)
    frr.start(kestrel)
    bird.announce(B, "bgp_path.prepend(666);")
    bird.announce(D)
    bird.announce(A, "bgp_community.add((64500, 2)); bgp_community.add((5, 5));")
    bird.announce(C)
    bird.announce(V6)

    wait_equal(lambda: kestrel.neighbor(bird)["received"], 5)
    wait_equal(frr.routes, {A: (64500, 64500, 64500, 64501), C: (64500, 64501), V6: (64500, 64501)})
    route = frr.query(f"show bgp ipv4 unicast {A}")["paths"][0]
    assert route["metric"] == 77
    assert route["community"]["string"] == "5:5 7:7"
    assert route["largeCommunity"]["string"] == "1:2:3"
    assert kestrel.neighbor(bird)["accepted"] == 3
    line = kestrel.write_config().read_text().splitlines().index("        [[policy.in]]") + 1
    assert '"not theirs"' in reason(kestrel, D) and f"kestrel.toml:{line}" in reason(kestrel, D)


def test_preference_med_and_prepending_on_import_move_the_best_route(network: Network) -> None:
    kestrel = Kestrel(network)
    first = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "first"})
    second = Speaker(network, 64501).attach(kestrel, "provider")
    internal = Speaker(network, 64500).attach(kestrel, None)
    kestrel.more_config = f"""[policy]
        first = [{{if.prefix = "{A}", set_preference = 99}}, {{if.prefix = "{B}", set_med = 1}},
                 {{if.prefix = "{C}", prepend = 1}}, {{if.prefix = "{D}", set_preference = 555}}]"""
    start_with(kestrel, first, second, internal)
    for speaker in (first, second):
        speaker.announce(A, B, C, D)

    wait_equal(lambda: {route["prefix"]: route["neighbor"]
                        for route in kestrel.query("show", "routes")},
               {A: second.address, B: second.address, C: second.address, D: first.address})
    wait_equal(lambda: internal.wait_route(D).value(wire.LOCAL_PREF), wire.u32(555))


def test_no_rule_breaks_the_business_rules(network: Network) -> None:
    kestrel = Kestrel(network)
    keys = {"import": "launder", "export": "everything"}
    provider = Speaker(network, 64501).attach(kestrel, "provider", **keys)
    internal = Speaker(network, 64500).attach(kestrel, None, **keys)
    peer = Speaker(network, 64502).attach(kestrel, "peer", **keys)
    customer = Speaker(network, 64503).attach(kestrel, "customer", **keys)
    kestrel.more_config = """[policy]
        launder = [{set_preference = 300, remove_communities = "*:*", then = "accept"}]
        everything = [{then = "accept"}]"""
    start_with(kestrel, provider, internal, peer, customer)
    provider.announce(A, more={wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)})
    internal.announce(B, path=[64509])
    wait_equal(lambda: set(customer.routes()), {A, B})
    customer.announce(C)

    peer.wait_route(C)
    provider.wait_route(C)
    kestrel.wait_settled()
    assert set(peer.routes()) == set(provider.routes()) == {C}
    assert internal.wait_route(A).value(wire.LARGE_COMMUNITIES) is None


def test_no_export_binds_us_if_added_on_import_and_the_neighbor_if_on_export(
        network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", **{"import": "in"})
    peer = Speaker(network, 64502).attach(kestrel, "peer", export="out")
    kestrel.more_config = f"""[policy]
        in = [{{if.prefix = "{A}", add_communities = "no-export"}}]
        out = [{{remove_communities = "*:*", add_communities = "no-export"}}]"""
    start_with(kestrel, customer, peer)
    customer.announce(A, B)

    assert peer.wait_route(B).value(wire.COMMUNITIES) == NO_EXPORT
    kestrel.wait_settled()
    assert set(kestrel.routes()) == {A, B}
    assert set(peer.routes()) == {B}


def test_neighbors_of_one_group_each_get_what_their_own_rules_allow(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A, B, C])
    plain, also_plain, picky = (Speaker(network, asn) for asn in (64501, 64502, 64503))
    for speaker in (plain, also_plain):
        speaker.attach(kestrel, None, group="peers")
    picky.attach(kestrel, None, group="peers", export="only-c")
    kestrel.more_config = f"""
        [group.peers]
        relationship = "peer"
        export = [{{if.prefix = "{C}", then = "reject"}}, {{if.prefix = "{B}", prepend = 1}}]
        [policy]
        only-c = [{{if.prefix = "{C}", then = "accept"}}, {{then = "reject"}}]"""
    start_with(kestrel, plain, also_plain, picky)

    for speaker in (plain, also_plain):
        wait_equal(speaker.routes, {A: (64500,), B: (64500, 64500)})
    wait_equal(picky.routes, {C: (64500,)})
    assert kestrel.paths("advertised", plain.address) == plain.routes()


def test_one_rule_with_peer_serves_bird_and_frr_each_by_its_own_as(network: Network) -> None:
    kestrel, bird, frr = Kestrel(network), Bird(network, 64501), Frr(network, 64502)
    source = Speaker(network, 64503).attach(kestrel, "customer", **{"import": "in"})
    for provider in (bird, frr):
        kestrel.add_neighbor(provider, "provider", export="out")
    kestrel.more_config = """
        [policy]
        in = {add_communities = "7:PEER"}
        out = [{if.all_communities = ["0:PEER", "5:*"], then = "reject"},
               {if.extended_community = "rt:PEER:1", then = "reject"},
               {remove_communities = "0:PEER", add_communities = "64500:2:PEER", add_med = 20}]"""
    start_with(kestrel, source)
    bird.start(kestrel)
    frr.start(kestrel)
    source.announce(A, more={wire.COMMUNITIES: wire.u16(0, 64501, 5, 1)})
    source.announce(B, more={wire.COMMUNITIES: wire.u16(0, 64502, 5, 1)})
    source.announce(C, more={wire.EXTENDED_COMMUNITIES: wire.u16(2, 64501, 0, 1)})
    source.announce(D, more={wire.COMMUNITIES: wire.u16(0, 64501, 0, 64502)})

    wait_equal(lambda: set(bird.routes()), {B, D})
    wait_equal(lambda: set(frr.routes()), {A, C, D})
    route = frr.query(f"show bgp ipv4 unicast {D}")["paths"][0]
    assert (route["community"]["string"], route["largeCommunity"]["string"], route["metric"]) == (
        "0:64501 7:64503", "64500:2:64502", 20)


def test_a_bogon_file_catches_the_parts_of_its_prefixes_with_or_longer(network: Network) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "clean"})
    kestrel.host.write("bogons.txt", "# unassigned space\n198.18.0.0/15\n2001:db8::/32\n")
    kestrel.more_config = ("[[policy.clean]]\nif.prefix_list = 'bogons'\nthen = 'reject'\n"
                           "[prefix_list.bogons]\nfile = 'bogons.txt'\n")
    start_with(kestrel, provider)
    outside, parts = {A, "198.16.0.0/14"}, {"198.18.7.0/24", "2001:db8::1/128"}
    for prefix in ("198.18.0.0/15", *outside, *parts):
        provider.announce(prefix)
    wait_equal(lambda: set(kestrel.routes()), outside | parts)

    kestrel.more_config += "or_longer = true"
    kestrel.reload()
    wait_equal(lambda: set(kestrel.routes()), outside)


def test_the_internet_baseline_says_why_it_rejects(network: Network) -> None:
    kestrel = Kestrel(network, internet_baseline=True, originate=["9.9.0.0/16"])
    provider = Speaker(network, 3356).attach(kestrel, "provider")
    start_with(kestrel, provider)
    bad = {"192.168.1.0/24": ([3356], "bogon prefix"), "fd00::/8": ([3356], "bogon prefix"),
           "1.0.0.0/25": ([3356], "longer than /24"), "2a00::/49": ([3356], "longer than"),
           "9.9.9.0/24": ([3356], "our own prefix"), B: ([174], "first AS"),
           C: ([3356, 65001, 7], "bogon AS"), D: ([3356] * 101, "path longer")}
    for prefix, (path, _) in bad.items():
        provider.announce(prefix, path=path)
    provider.announce(A, "0.0.0.0/0")
    provider.announce(V6)

    wait_equal(lambda: set(kestrel.routes()), {"9.9.0.0/16", A, "0.0.0.0/0", V6})
    for prefix, (_, expected) in bad.items():
        assert expected in reason(kestrel, prefix)


def test_a_customer_is_held_to_its_list_from_bgpq4(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.host.write("list.json", r"""{ "NN": [
    { "prefix": "1.0.1.0\/24", "exact": true },
    { "prefix": "1.0.2.0\/23", "exact": false,
      "greater-equal": 24, "less-equal": 24 }
] }""")
    customer = Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="list.json")
    start_with(kestrel, customer)
    customer.announce(D, "1.0.2.0/23", "1.0.1.0/25", A, B, C)

    wait_equal(lambda: kestrel.neighbor(customer)["received"], 6)
    assert set(kestrel.routes()) == {A, B, C}
    assert "allow_prefixes_file" in reason(kestrel, D)
