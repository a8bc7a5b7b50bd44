"""Rules that test a route's MED and giver, and that set its origin and extended communities."""

from harness import wire
from harness.add_path import RECEIVE, PathSpeaker
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

A, B, C, OWN = "1.0.1.0/24", "1.0.2.0/24", "1.0.3.0/24", "1.0.9.0/24"


def target(first: int, second: int) -> bytes:
    return wire.u16(2, first) + wire.u32(second)


def extended_at(speaker: Speaker) -> dict[str, bytes | None]:
    return {prefix: route.value(wire.EXTENDED_COMMUNITIES)
            for prefix, route in speaker.session.routes.copy().items()}


def test_bird_reads_what_the_rules_write(network: Network) -> None:
    kestrel, bird = Upgradable(network, originate=[OWN]), Bird(network, 64501)
    kestrel.add_neighbor(bird, "customer", export="out")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    peer = Speaker(network, 64503).attach(kestrel, "peer")
    rules = """
        [fib]
        install = [{unless.from = "peer", then = "reject"}]
        [policy]
        out = [{if.from = "own", set_origin = "egp", add_communities = "soo:192.0.2.1:PEER"},
               {if.from = "provider", if.med = "%s", add_communities = "rt:4200000000:7"},
               {if.from = "peer", remove_communities = "rt:1:*"}]"""
    kestrel.more_config = rules % "10-19"
    start_with(kestrel, provider, peer)
    bird.start(kestrel)
    provider.announce(A, more={wire.MED: wire.u32(10)})
    provider.announce(B)
    non_transitive = bytes.fromhex("4004000149742400")
    peer.announce(C, more={wire.EXTENDED_COMMUNITIES: target(1, 1) + target(2, 2) + non_transitive})

    def seen() -> dict[str, tuple[str, str]]:
        return {prefix: (its["origin"], its.get("ext_community", ""))
                for prefix, its in bird.attributes().items()}

    marked, plain = ("IGP", "(rt, 4200000000, 7)"), ("IGP", "")
    others = {OWN: ("EGP", "(ro, 192.0.2.1, 64501)"), C: ("IGP", "(rt, 2, 2)")}
    wait_equal(seen, {A: marked, B: plain, **others})
    wait_equal(lambda: kernel_prefixes(kestrel.host), {C})

    kestrel.upgrade()
    kestrel.more_config = rules % "0"
    kestrel.write_config()
    assert [line["advertised_changed"] for line in kestrel.query("plan")[:-1]] == [2]
    kestrel.reload()
    wait_equal(seen, {A: plain, B: marked, **others})
    kestrel.assert_never_reset(bird)


def test_a_route_is_sent_again_when_only_its_giver_changes(network: Network) -> None:
    sender, receiver = Kestrel(network), Kestrel(network, 64510)
    sender.add_neighbor(receiver, "customer", export="out")
    receiver.add_neighbor(sender, "provider", **{"import": "in"})
    givers = [Speaker(network, 64501).attach(sender, kind) for kind in ("provider", "peer")]
    paths = PathSpeaker(network, 64500, sender, None, RECEIVE, reflector_client=True, export="out")
    sender.more_config = '[[policy.out]]\nif.from = "peer"\nadd_communities = "rt:1:1"'
    receiver.more_config = '[[policy.in]]\nif.extended_community = "rt:1:1"\nset_origin = "egp"'
    start_with(sender, *givers, paths)
    receiver.start()
    many = [f"2.0.{index}.0/24" for index in range(200)]

    def origins() -> list[str]:
        return [route["origin"] for route in receiver.query("show", "routes")]

    givers[0].announce(*many)
    wait_equal(origins, ["igp"] * len(many))
    givers[1].announce(*many)
    wait_equal(origins, ["egp"] * len(many))
    wait_equal(lambda: sorted(value or b"" for value in extended_at(paths).values()),
               [b""] * len(many) + [target(1, 1)] * len(many))
    givers[1].disconnect()
    wait_equal(origins, ["igp"] * len(many))


def test_extended_communities_steer_a_route_server(network: Network) -> None:
    server = Kestrel(network)
    sender, near, wide = (Speaker(network, asn).attach(server, "route-server-client", export="out")
                          for asn in (101, 102, 4200000000))
    keys = """
        [[policy.out]]
        if.from = "route-server-client"
        if.med = 5
        add_communities = "rt:0:PEER"
        [route_server]
        to = "rt:RS:PEER"
        to_nobody_else = "rt:0:RS"
        """
    server.more_config = keys + 'not_to = "rt:0:PEER"'
    start_with(server, sender, near, wide)
    sender.announce(A, more={wire.EXTENDED_COMMUNITIES: target(0, wide.asn) + target(7, 7)})
    sender.announce(B, more={wire.EXTENDED_COMMUNITIES: target(0, 64500) + target(64500, wide.asn)})
    sender.announce(C, more={wire.MED: wire.u32(5)})
    wait_equal(lambda: extended_at(near), {A: target(7, 7), C: target(0, near.asn)})
    wait_equal(lambda: extended_at(wide), {B: None, C: target(0, wide.asn)})

    server.more_config = keys
    server.reload()
    for client in (near, wide):
        wait_equal(lambda: extended_at(client).get(A), target(0, wide.asn) + target(7, 7))
