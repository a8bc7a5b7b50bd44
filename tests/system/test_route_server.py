"""Kestrel as an exchange's route server, seen byte by byte from its clients."""

from collections.abc import Mapping

import pytest

from harness import wire
from harness.border import OTHER, PREFIX, PREFIX6, end_table
from harness.examples import example_text
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.router import AsPath
from harness.speaker import Speaker, start_with
from harness.stayrtr import StayRtr
from harness.waiting import wait_equal

CLIENT = "route-server-client"
RS, A, B, C, D, FAR = 64500, 64501, 64502, 64503, 4200000004, 64999
NO_EXPORT, NO_ADVERTISE, BLACKHOLE = "65535:65281", "65535:65282", "65535:666"
MARKER = "198.18.0.0/24"


def tagged(*communities: str) -> dict[int, bytes]:
    values: dict[int, bytes] = {}
    for community in communities:
        fields = [int(field) for field in community.split(":")]
        kind, encode = ((wire.COMMUNITIES, wire.u16) if len(fields) == 2
                        else (wire.LARGE_COMMUNITIES, wire.u32))
        values[kind] = values.get(kind, b"") + encode(*fields)
    return values


def communities_of(route: wire.Route) -> dict[int, bytes]:
    return {kind: attribute.value for kind, attribute in route.attributes.items()
            if kind in (wire.COMMUNITIES, wire.LARGE_COMMUNITIES)}


class Exchange:
    """Four members. Of equal routes, an earlier member's wins."""

    def __init__(self, network: Network, more_config: str = "") -> None:
        self.server = Kestrel(network, RS)
        self.server.more_config = more_config
        self.members = [Speaker(network, asn).attach(self.server, CLIENT) for asn in (A, B, C, D)]
        self.a, self.b, self.c, self.d = self.members
        self.usher = Speaker(network, 64510).attach(self.server, CLIENT)

    def keys(self, member: Speaker) -> dict[str, object]:
        return self.server.neighbors[self.members.index(member)]

    def start(self, *others: Speaker) -> None:
        start_with(self.server, *self.members, self.usher, *others)

    def settle(self) -> None:
        """Until each member has read all that it is owed."""
        self.server.wait_settled()
        self.usher.announce(MARKER)
        for member in self.members:
            member.wait_route(MARKER)
        self.usher.withdraw(MARKER)
        for member in self.members:
            member.wait_withdrawn(MARKER)

    def expect(self, paths: Mapping[int, AsPath], prefix: str = PREFIX) -> None:
        """By the members' ASes. The others have no route, and `show advertised` agrees."""
        def held() -> dict[int, AsPath]:
            return {member.asn: path for member in self.members
                    if (path := member.routes().get(prefix))}

        wait_equal(held, dict(paths))
        self.settle()
        assert held() == paths
        for member in self.members:
            assert self.server.paths("advertised", member.address) == member.routes()

    def refusals(self, member: Speaker) -> dict[str, str]:
        return {route["prefix"]: route["reason"]
                for route in self.server.query("show", "received", member.address)
                if not route["accepted"]}

    def explanation(self, member: Speaker) -> str:
        return str(next(line["reason"] for line in self.server.query("explain", PREFIX)
                        if line["kind"] == "export" and line["neighbor"] == member.address))


def test_attributes_pass_unchanged_and_gain_only_to_customer(network: Network) -> None:
    exchange = Exchange(network)
    a = exchange.a
    exchange.keys(a)["next_hops"] = a.host.ipv6
    exchange.start()
    values = a.attributes([A, FAR]) | tagged("7:7", "7:7:7") | {
        wire.ORIGIN: b"\2", wire.MED: wire.u32(77),
        wire.EXTENDED_COMMUNITIES: bytes.fromhex("4004fbf5 00000001")}
    sent = b"".join(wire.attribute(*item) for item in values.items()) + \
        wire.attribute(200, b"any", wire.OPTIONAL | wire.TRANSITIVE) + \
        wire.attribute(201, b"other", wire.OPTIONAL)
    a.send(wire.update(sent, wire.nlri([PREFIX])))
    a.announce(PREFIX6)
    for member in exchange.members[1:]:
        assert member.wait_route(PREFIX).attributes == \
            wire.parse_attributes(sent + wire.attribute(wire.OTC, wire.u32(RS)))
        assert member.wait_route(PREFIX6).next_hop == a.host.ipv6
    exchange.expect({B: (A, FAR), C: (A, FAR), D: (A, FAR)})


def test_an_interior_metric_is_not_passed_on_nor_a_partial_bit_that_cannot_be(
        network: Network) -> None:
    exchange = Exchange(network)
    exchange.start()
    aigp, unknown = 26, 201
    usual = b"".join(wire.attribute(*item) for item in exchange.a.attributes([A]).items())
    exchange.a.send(wire.update(
        usual + wire.attribute(aigp, b"\1\0\x0b" + bytes(8), wire.OPTIONAL)
        + wire.attribute(unknown, b"any", wire.OPTIONAL | wire.PARTIAL), wire.nlri([PREFIX])))
    assert exchange.b.wait_route(PREFIX).attributes == wire.parse_attributes(
        usual + wire.attribute(wire.OTC, wire.u32(RS))
        + wire.attribute(unknown, b"any", wire.OPTIONAL))


def test_it_states_the_role_and_refuses_a_client_with_another(network: Network) -> None:
    exchange = Exchange(network)
    exchange.server.start()
    wait_equal(lambda: exchange.server.neighbor(exchange.a)["state"], "active")
    connection = exchange.a.dial(exchange.server)
    assert wire.capability(wire.ROLE, b"\1") in connection.expect(wire.OPEN)
    exchange.a.capabilities += wire.capability(wire.ROLE, b"\4")
    connection.send(exchange.a.open_message())
    assert connection.ending() == (2, 11)


def test_a_client_that_may_not_have_the_best_route_gets_the_next(network: Network) -> None:
    exchange = Exchange(network)
    a, b, c, d = exchange.members
    exchange.keys(d)["export"] = "not-a"
    exchange.server.more_config = f"[[policy.not-a]]\nif.first_as = {A}\nthen = 'reject'\n"
    exchange.start()
    a.announce(PREFIX, more=tagged(f"0:{C}"))
    exchange.expect({B: (A,)})

    # For its own AS, a community and a filter.
    b.announce(PREFIX, path=[B, FAR])
    exchange.expect({A: (B, FAR), B: (A,), C: (B, FAR), D: (B, FAR)})
    assert exchange.explanation(c) == (f"sent with path {B} {FAR}; not the route from {a.address}: "
                                       "a control community says not to this client")
    assert "policy.not-a" in exchange.explanation(d)

    heard = [len(member.session.updates) for member in exchange.members]
    c.announce(PREFIX, path=[C, FAR, FAR])
    wait_equal(lambda: exchange.server.paths("received", c.address), {PREFIX: (C, FAR, FAR)})
    exchange.settle()
    assert not [update for member, before in zip(exchange.members, heard)
                for update in member.session.updates[before:] if PREFIX in update.announced]

    # The best route stays as it is while the second goes, and then the third.
    b.withdraw(PREFIX)
    exchange.expect({A: (C, FAR, FAR), B: (A,), D: (C, FAR, FAR)})
    assert not [update for update in d.session.updates if PREFIX in update.withdrawn]
    c.disconnect()
    exchange.members.remove(c)
    exchange.expect({B: (A,)})


def test_each_control_community(network: Network) -> None:
    exchange = Exchange(network)
    exchange.start()
    once, to_all = (A,), {B: (A,), C: (A,), D: (A,)}
    cases: list[tuple[list[str], dict[int, AsPath]]] = [
        ([f"0:{B}"], {C: once, D: once}),
        ([f"{RS}:0:{D}"], {B: once, C: once}),
        ([f"0:{RS}"], {}),
        ([f"0:{RS}", f"{RS}:{B}"], {B: once}),
        ([f"{RS}:0:0"], {}),
        ([f"{RS}:0:0", f"{RS}:1:{D}"], {D: once}),
        ([f"0:{RS}", f"{RS}:1:{B}", f"{RS}:{C}", f"0:{C}"], {B: once}),
        ([f"{RS}:{B}", "0:9", f"{RS}:0:9"], {**to_all}),
        ([f"{RS}:101:{B}", f"{RS}:102:{C}"], {B: once * 2, C: once * 3, D: once}),
        ([f"{RS}:103:{D}", f"{RS}:101:{D}"], {**to_all, D: once * 4}),
        ([f"{RS}:102:0", f"{RS}:101:{B}"], {B: once * 2, C: once * 3, D: once * 3}),
        ([NO_EXPORT], {}),
        ([], {**to_all}),
        ([NO_ADVERTISE], {})]
    for number, (controls, paths) in enumerate(cases):
        others = [f"7:{number}", f"{RS}:7:{number}"]
        exchange.a.announce(PREFIX, more=tagged(*controls, *others))
        for member in exchange.members:
            if member.asn in paths:
                wait_equal(lambda: communities_of(member.wait_route(PREFIX)), tagged(*others))
        exchange.expect(paths)


def test_a_reload_changes_the_communities_and_passes_no_export_on(network: Network) -> None:
    exchange = Exchange(network)
    exchange.start()
    exchange.a.announce(PREFIX, more=tagged(f"0:{B}", f"9:{C}"))
    exchange.a.announce(OTHER, more=tagged(NO_EXPORT))
    wait_equal(lambda: len(exchange.server.routes()), 2)
    exchange.expect({C: (A,), D: (A,)})
    exchange.expect({}, OTHER)
    exchange.server.more_config = "[route_server]\nnot_to = '9:PEER'\npass_no_export = true\n"
    exchange.server.reload()
    exchange.expect({B: (A,), D: (A,)})
    assert communities_of(exchange.d.wait_route(PREFIX)) == tagged(f"0:{B}")
    assert communities_of(exchange.c.wait_route(OTHER)) == tagged(NO_EXPORT)
    exchange.server.assert_never_reset(*exchange.members)


def test_a_member_is_told_why_each_route_was_refused(network: Network) -> None:
    cache = StayRtr(network, [("10.8.0.0/16", 16, FAR)])
    cache.start()
    exchange = Exchange(network, f"[rpki]\ncaches = '{cache.endpoint}'\n"
                                 "[[policy.rpki]]\nif.rpki = 'invalid'\nthen = 'reject'\n")
    a = exchange.a
    second_router = Speaker(network, A).attach(exchange.server, CLIENT)
    (exchange.server.host.folder / "a.txt").write_text("10.0.0.0/8 le 16\n")
    exchange.keys(a).update({"allow_prefixes_file": "a.txt", "allow_origins": A, "import": "rpki"})
    exchange.start()
    a.announce("10.1.0.0/16", "11.0.0.0/16")
    a.announce("10.2.0.0/16", more={wire.NEXT_HOP: wire.packed(second_router.address)})
    a.announce("10.3.0.0/16", more={wire.NEXT_HOP: wire.packed(exchange.b.address)})
    a.announce("10.4.0.0/16", path=[B, A])
    a.announce("10.5.0.0/16", more={wire.OTC: wire.u32(FAR)})
    a.announce("10.6.0.0/16", path=[A, FAR])
    a.announce("10.8.0.0/16")
    reasons = {"11.0.0.0/16": "prefix not listed", "10.3.0.0/16": "next hop",
               "10.4.0.0/16": "first AS", "10.5.0.0/16": "route leak",
               "10.6.0.0/16": "origin not listed", "10.8.0.0/16": "policy.rpki"}
    wait_equal(lambda: set(exchange.refusals(a)), set(reasons))
    for prefix, reason in exchange.refusals(a).items():
        assert reasons[prefix] in reason
        assert exchange.server.query("explain", prefix)[0]["reason"] == reason
    wait_equal(lambda: set(exchange.c.routes()), {"10.1.0.0/16", "10.2.0.0/16"})
    assert exchange.c.wait_route("10.2.0.0/16").next_hop == second_router.address


def test_a_blackhole_reaches_the_others_only_from_who_may_ask(network: Network) -> None:
    exchange = Exchange(network, "[[policy.sink]]\nif.community = 'blackhole'\n"
                                 "set_next_hop = '192.0.2.254'\n")
    (exchange.server.host.folder / "a.txt").write_text("11.0.0.0/24\n")
    exchange.server.settings["internet_baseline"] = True
    exchange.keys(exchange.a).update(
        {"allow_prefixes_file": "a.txt", "blackhole": True, "import": "sink"})
    exchange.start()
    exchange.b.announce("12.0.0.0/24", more=tagged(BLACKHOLE))
    exchange.a.announce("11.0.1.7/32", "11.0.0.7/32", more=tagged(BLACKHOLE, f"0:{B}"))
    route = exchange.c.wait_route("11.0.0.7/32")
    assert (route.next_hop, communities_of(route)) == ("192.0.2.254", tagged(BLACKHOLE, NO_EXPORT))
    wait_equal(lambda: len(exchange.server.routes()), 2)
    exchange.server.wait_settled()
    assert [set(exchange.server.paths("advertised", member.address))
            for member in exchange.members] == [set(), set(), {"11.0.0.7/32"}, {"11.0.0.7/32"}]


def test_a_blackhole_request_may_come_with_no_export(network: Network) -> None:
    exchange = Exchange(network)
    exchange.server.host.write("a.txt", "11.0.0.0/24\n")
    exchange.keys(exchange.a).update({"allow_prefixes_file": "a.txt", "blackhole": True})
    exchange.start()
    exchange.a.announce("11.0.0.0/24", more=tagged(NO_EXPORT))
    exchange.a.announce("11.0.0.8/32", more=tagged(BLACKHOLE, NO_EXPORT, NO_ADVERTISE))
    exchange.a.announce("11.0.0.7/32", more=tagged(BLACKHOLE, NO_EXPORT, f"0:{B}"))
    assert communities_of(exchange.c.wait_route("11.0.0.7/32")) == tagged(BLACKHOLE, NO_EXPORT)
    exchange.settle()
    assert [set(member.routes()) for member in exchange.members] == [
        set(), set(), {"11.0.0.7/32"}, {"11.0.0.7/32"}]


@pytest.mark.parametrize("more_config, communities, paths", [
    ("", ["0:64499"], {}),
    ("", ["64499:0:0"], {}),
    ("", [f"64499:0:{B}"], {C: (A,), D: (A,)}),
    ("", [f"{RS}:0:{B}"], {C: (A,), D: (A,)}),
    ("", ["0:64499", f"64499:{B}", f"64499:1:{D}", f"64499:101:{D}"], {B: (A,), D: (A, A)}),
    ("[route_server]\nnot_to = ['RS:7:PEER', '64499:PEER']", [f"64499:7:{B}", f"64499:{C}"],
     {D: (A,)})])
def test_control_communities_name_the_server_as_its_clients_know_it(
        network: Network, more_config: str, communities: list[str],
        paths: dict[int, AsPath]) -> None:
    exchange = Exchange(network, more_config)
    for keys in exchange.server.neighbors:
        keys["local_as"] = 64499
    exchange.start()
    exchange.a.announce(PREFIX, more=tagged(*communities))
    wait_equal(lambda: len(exchange.server.routes()), 1)
    exchange.settle()
    exchange.expect(paths)
    assert not any(communities_of(route) for member in exchange.members
                   for route in member.session.routes.values())


def test_the_example_checks_a_blackhole_s_origin_but_not_its_length(network: Network) -> None:
    cache = StayRtr(network, [("11.0.0.0/24", 24, A), ("11.0.1.0/24", 24, FAR)])
    cache.start()
    _, heading, rules = example_text("route-server/kestrel.toml", {}).partition("[[policy")
    exchange = Exchange(network, f"[rpki]\ncaches = '{cache.endpoint}'\n{heading}{rules}")
    (exchange.server.host.folder / "a.txt").write_text("11.0.0.0/23\n")
    exchange.keys(exchange.a).update(
        {"allow_prefixes_file": "a.txt", "blackhole": True, "import": "from-members"})
    exchange.start()
    exchange.a.announce("11.0.0.7/32", "11.0.1.7/32", more=tagged(BLACKHOLE))
    wait_equal(lambda: set(exchange.refusals(exchange.a)), {"11.0.1.7/32"})
    wait_equal(lambda: set(exchange.b.routes()), {"11.0.0.7/32"})


def test_clients_routes_reach_neither_the_kernel_nor_other_neighbors(network: Network) -> None:
    exchange = Exchange(network, "[fib]\n[[policy.high]]\nset_preference = 999\n")
    server, own = exchange.server, "203.0.113.0/24"
    server.settings["originate"] = [own]
    exchange.keys(exchange.a)["import"] = "high"
    provider = Speaker(network, 64601).attach(server, "provider")
    customer = Speaker(network, 64602).attach(server, "customer")
    exchange.start(provider, customer)
    for speaker in (*exchange.members, exchange.usher, provider, customer):
        end_table(speaker)
    exchange.a.announce(PREFIX, OTHER)
    provider.announce(OTHER)
    wait_equal(customer.routes, {own: (RS,), OTHER: (RS, 64601)})
    wait_equal(exchange.b.routes, {own: (RS,), PREFIX: (A,), OTHER: (A,)})
    assert kernel_prefixes(server.host) == {own, OTHER}
    provider.withdraw(OTHER)
    wait_equal(lambda: kernel_prefixes(server.host), {own})
    wait_equal(customer.routes, {own: (RS,)})
    exchange.expect({B: (A,), C: (A,), D: (A,)}, OTHER)


def test_plan_counts_the_second_choices_that_a_reload_then_changes(network: Network) -> None:
    exchange = Exchange(network)
    a, b, c, d = exchange.members
    exchange.start()
    a.announce(PREFIX, more=tagged(f"0:{C}"))
    b.announce(PREFIX, path=[B, FAR])
    c.announce(PREFIX, path=[C, FAR, FAR])
    wait_equal(lambda: len(exchange.server.query("show", "route", PREFIX)), 3)
    exchange.expect({A: (B, FAR), B: (A,), C: (B, FAR), D: (A,)})
    exchange.keys(b)["allow_origins"] = B
    exchange.server.write_config()
    fields = ("accepted_lost", "advertised_lost", "advertised_changed")
    assert {line["name"]: tuple(line[field] for field in fields)
            for line in exchange.server.query("plan") if line["kind"] == "neighbor"} == \
        {a.address: (0, 0, 1), b.address: (1, 0, 0), c.address: (0, 1, 0)}
    exchange.server.reload()
    exchange.expect({A: (C, FAR, FAR), B: (A,), D: (A,)})
    exchange.server.assert_never_reset(a, b, c, d)


def test_kestrels_as_clients(network: Network) -> None:
    server = Kestrel(network, RS)
    plain = [f"10.0.{third}.0/24" for third in range(50)]
    kept_from_c = [f"10.1.{third}.0/24" for third in range(50)]
    a = Kestrel(network, A, originate=[f"{prefix} 7:7" for prefix in plain] +
                [f"{prefix} 0:{C} 7:7" for prefix in kept_from_c])
    b, c = Kestrel(network, B, originate=[f"{kept_from_c[0]} 7:8"]), Kestrel(network, C)
    for client in (a, b, c):
        server.add_neighbor(client, CLIENT)
        client.add_neighbor(server, "route-server")
    for router in (server, a, b, c):
        router.start()
    wait_equal(lambda: b.paths("received", server.address),
               dict.fromkeys(plain + kept_from_c, (A,)))
    wait_equal(c.routes, {**dict.fromkeys(plain, (A,)), kept_from_c[0]: (B,)})
    assert {(route["next_hop"], *route["communities"])
            for route in b.query("show", "received", server.address)} == {(a.address, "7:7")}
    assert server.query("show", "neighbor", c.address)[0]["route_groups"] is False
    b.kill()
    wait_equal(c.routes, dict.fromkeys(plain, (A,)))
