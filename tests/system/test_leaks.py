"""What must not cross the border of our AS, in either direction."""

import pytest

from harness import wire
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.peers import Bird
from harness.peers.bird_daemon import bird_config, bird_session, start_bird
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PUBLIC, OTHER, HOST = "1.0.1.0/24", "1.0.2.0/24", "1.0.1.7/32"
DEFAULT, DEFAULT6 = "0.0.0.0/0", "::/0"
STATICS = [DEFAULT, "10.99.0.0/24", "8.8.8.0/25", "9.9.9.0/24", "2a00:9::/32"]
TAG = "bgp_large_community.add((64500, 1, 1));"
BLACKHOLE, NO_EXPORT = wire.u16(65535, 666), wire.u16(65535, 65281)
TUNNEL_ENCAPSULATION, ENTROPY_LABEL, PREFIX_SID, BIER = 23, 28, 40, 41


class Border:
    """A router with one neighbor of each kind, which listen."""

    def __init__(self, network: Network, **settings: object) -> None:
        self.kestrel = Kestrel(network, 64500, **settings)
        self.outsiders = [Speaker(network, asn).attach(self.kestrel, relationship)
                          for asn, relationship in enumerate(["provider", "peer", "customer"], 701)]
        self.provider, self.peer, self.customer = self.outsiders

    def start(self, *more: Speaker) -> None:
        start_with(self.kestrel, *self.outsiders, *more)

    def wait_sent(self, installed: int, *prefixes: str) -> None:
        """Once so many routes are installed, no outsider has ever been sent any but these."""
        wait_equal(lambda: len(self.kestrel.routes()), installed)
        self.kestrel.wait_settled()
        for outsider in self.outsiders:
            wait_equal(lambda: self.kestrel.neighbor(outsider)["advertised"], len(prefixes))
            wait_equal(lambda: {prefix for update in outsider.session.updates
                                for prefix in update.announced}, set(prefixes))


@pytest.mark.parametrize("actions", ["", "bgp_local_pref = 400;"])
def test_birds_static_routes_stay_inside_unless_tagged(network: Network, actions: str) -> None:
    border, bird = Border(network), Bird(network, 64500, options="enable extended messages on;")
    border.kestrel.add_neighbor(bird, None)
    border.start()
    bird.start(border.kestrel)
    for prefix in STATICS:
        bird.announce(prefix, actions)
    bird.announce(PUBLIC, TAG)

    border.wait_sent(len(STATICS) + 1, PUBLIC)
    assert border.provider.wait_route(PUBLIC).value(wire.LARGE_COMMUNITIES) is None
    assert "empty path stays in our AS" in border.kestrel.ctl("explain", "9.9.9.0/24")


def test_an_ibgp_default_goes_only_to_a_customer_that_takes_one(network: Network) -> None:
    border = Border(network)
    taker = Speaker(network, 704).attach(border.kestrel, "customer", default_route=True,
                                         families="ipv4")
    internal = Speaker(network, 64500).attach(border.kestrel, None)
    border.start(taker, internal)
    internal.announce(DEFAULT, PUBLIC, more={wire.COMMUNITIES: wire.u16(7, 7)})

    wait_equal(lambda: taker.wait_route(DEFAULT).value(wire.COMMUNITIES), wire.u16(7, 7))
    border.wait_sent(3)
    assert set(taker.routes()) == {DEFAULT}


def test_what_a_kestrel_originates_leaves_by_an_internal_neighbor_even_while_it_drains(
        network: Network) -> None:
    border, origin = Border(network), Kestrel(network, originate=[PUBLIC])
    border.kestrel.add_neighbor(origin, None)
    origin.add_neighbor(border.kestrel, None)
    border.start()
    origin.start()
    border.wait_sent(1, PUBLIC)
    assert border.kestrel.query("show", "routes")[0]["large_communities"] == ["64500:1:1"]

    origin.ctl("drain", border.kestrel.address, "--keep", "--wait", "0")
    wait_equal(lambda: border.provider.wait_route(PUBLIC).value(wire.COMMUNITIES),
               wire.u16(65535, 0))


@pytest.mark.parametrize("attributes", [{wire.LOCAL_PREF: wire.u32(400)},
                                        {wire.COMMUNITIES: wire.u16(65535, 0)}])
def test_an_untagged_empty_path_stays_inside_whatever_its_sender_can_do(
        network: Network, attributes: dict[int, bytes]) -> None:
    border = Border(network)
    internal = Speaker(network, 64500, extended_messages=True).attach(border.kestrel, None,
                                                                      reflector_client=True)
    client = Speaker(network, 64500).attach(border.kestrel, None, reflector_client=True)
    border.start(internal, client)
    internal.announce(OTHER, more=attributes)
    internal.announce(PUBLIC, more={**attributes, wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)})

    border.wait_sent(2, PUBLIC)
    assert client.wait_route(OTHER).value(wire.LARGE_COMMUNITIES) is None


def test_the_baseline_applies_to_what_we_send(network: Network) -> None:
    border = Border(network, internet_baseline=True,
                    originate=[OTHER, "192.168.0.0/16", "1.0.2.0/25", f"{HOST} blackhole"])
    bird = Bird(network, 64500)
    border.kestrel.add_neighbor(bird, None)
    border.start()
    bird.start(border.kestrel)
    for prefix in ("10.99.0.0/24", "8.8.8.0/25", PUBLIC):
        bird.announce(prefix, TAG)
    bird.announce("1.0.4.0/24", TAG + "bgp_path.prepend(65000); bgp_path.prepend(7);")
    border.wait_sent(8, PUBLIC, OTHER)
    assert "prefix longer than /24" in border.kestrel.ctl("explain", "8.8.8.0/25")

    bird.announce(DEFAULT, TAG)
    border.customer.wait_route(DEFAULT)
    assert border.kestrel.ctl("explain", DEFAULT).count("goes only to customers") == 2
    assert DEFAULT not in border.provider.routes() | border.peer.routes()

    border.kestrel.neighbors[0]["blackhole"] = True
    border.kestrel.reload()
    wait_equal(lambda: set(border.provider.routes()), {PUBLIC, OTHER, HOST})


@pytest.mark.parametrize("baseline", [False, True])
@pytest.mark.parametrize("relationship", ["customer", "peer"])
def test_a_default_route_is_taken_only_from_providers(network: Network, relationship: str,
                                                      baseline: bool) -> None:
    border = Border(network, internet_baseline=baseline)
    sender = Speaker(network, 704).attach(border.kestrel, relationship)
    border.start(sender)
    border.provider.announce(DEFAULT)
    sender.announce(*(f"1.1.{third}.0/24" for third in range(9)), DEFAULT, PUBLIC)
    sender.announce(DEFAULT6)

    wait_equal(lambda: border.kestrel.neighbor(sender)["received"], 12)
    assert border.kestrel.neighbor(sender)["accepted"] == 10
    wait_equal(lambda: border.customer.routes().get(DEFAULT), (64500, 701))
    assert not {DEFAULT, DEFAULT6} & set(border.provider.routes())
    assert "accept_default_route" in border.kestrel.query("show", "route", DEFAULT6)[0]["reason"]


def test_a_kestrel_customers_default_is_rejected_among_its_other_routes(network: Network) -> None:
    others = [f"1.1.{third}.0/24 7:{third % 5}" for third in range(200)]
    border = Border(network)
    customer = Kestrel(network, 704, originate=[f"{DEFAULT} 7:1", DEFAULT6, *others])
    border.kestrel.add_neighbor(customer, "customer")
    customer.add_neighbor(border.kestrel, "sibling")  # or it would keep its default routes
    border.start()
    customer.start()
    wait_equal(lambda: border.kestrel.neighbor(customer)["received"], 202)
    border.wait_sent(200, *(line.split()[0] for line in others))


def test_a_list_or_a_setting_lets_a_customers_default_in(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 704).attach(kestrel, "customer")
    kestrel.host.write("any.txt", "0.0.0.0/0 le 24\n::/0 le 48")
    kestrel.host.write("named.txt", f"{DEFAULT}\n{PUBLIC}")
    kestrel.more_config = '[[policy.only]]\nunless.prefix = ["::/0", "1.0.0.0/8 le 24"]\n' \
                          'then = "reject"'
    start_with(kestrel, customer)
    customer.announce(PUBLIC, DEFAULT)
    customer.announce(DEFAULT6)
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 3)
    assert set(kestrel.routes()) == {PUBLIC}

    plain = kestrel.neighbors[0]
    steps: list[tuple[Record, set[str]]] = [
        ({"accept_default_route": True}, {DEFAULT, DEFAULT6}),
        ({}, set()),
        ({"allow_prefixes_file": "named.txt"}, {DEFAULT}),
        ({"allow_prefixes_file": "any.txt"}, set()),
        ({"import": "only"}, {DEFAULT6}),
        ({"import": "only", "accept_default_route": False}, set())]
    for keys, defaults in steps:
        changing = defaults ^ (set(kestrel.routes()) - {PUBLIC})
        kestrel.neighbors = [plain | keys]
        kestrel.write_config()
        assert {line["prefix"] for line in kestrel.query("plan") if "prefix" in line} == changing
        kestrel.reload()
        kestrel.wait_settled()
        assert set(kestrel.routes()) == {PUBLIC, *defaults}, keys
    kestrel.assert_never_reset(customer)


def test_a_learned_blackhole_route_stays_inside(network: Network) -> None:
    border = Border(network)
    victim = Speaker(network, 704).attach(border.kestrel, "customer")
    internal = Speaker(network, 64500).attach(border.kestrel, None)
    internal.capabilities += wire.capability(240, b"KRFL\0")  # as a Kestrel
    border.start(victim, internal)
    victim.announce(HOST, more={wire.COMMUNITIES: BLACKHOLE})
    victim.announce(PUBLIC)
    border.provider.announce("2.0.0.1/32", more={wire.COMMUNITIES: wire.u16(7, 7) + BLACKHOLE})
    internal.announce("3.0.0.1/32", path=[705], more={
        wire.COMMUNITIES: BLACKHOLE, wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)})

    border.wait_sent(4, PUBLIC)
    assert internal.wait_route(HOST).value(wire.COMMUNITIES) == BLACKHOLE + NO_EXPORT
    assert "blackhole route stays in our AS" in border.kestrel.ctl("explain", HOST)


def test_rules_can_pass_a_blackhole_request_to_a_provider(network: Network) -> None:
    border = Border(network)
    victim = Speaker(network, 704).attach(border.kestrel, "customer", **{"import": "in"})
    for keys, policy in zip(border.kestrel.neighbors, ["up", "others", "others"]):
        keys["export"] = policy
    border.kestrel.more_config = """[policy]
        in = {if.community="blackhole", remove_communities="blackhole", add_communities="64500:666"}
        up = {if.community = "64500:666", add_communities = "blackhole"}
        others = {if.community = "64500:666", then = "reject"}"""
    border.start(victim)
    victim.announce(HOST, more={wire.COMMUNITIES: BLACKHOLE})
    route = border.provider.wait_route(HOST)
    assert route.value(wire.COMMUNITIES) == wire.u16(64500, 666) + BLACKHOLE
    assert border.kestrel.neighbor(border.peer)["advertised"] == 0


def test_attributes_for_one_network_stop_at_its_border(network: Network) -> None:
    border = Border(network)
    internal, client = (Speaker(network, 64500).attach(border.kestrel, None, reflector_client=True)
                        for _ in range(2))
    border.start(internal, client)
    target = b"\0\2" + bytes(6)
    rpki_valid, vxlan = b"\x43\0" + bytes(6), b"\3\x0c" + bytes(5) + b"\x08"
    confined = dict.fromkeys([TUNNEL_ENCAPSULATION, ENTROPY_LABEL, PREFIX_SID, BIER], bytes(4))
    more = {**confined, 99: b"unknown", wire.EXTENDED_COMMUNITIES: rpki_valid + target + vxlan}
    sid = wire.attribute(PREFIX_SID, bytes(4), 0xe0)
    others = {**border.provider.attributes(), **more}
    border.provider.send(wire.update(
        sid + b"".join(wire.attribute(*item) for item in others.items() if item[0] != PREFIX_SID),
        wire.nlri([PUBLIC])))
    internal.announce(OTHER, path=[705], more=more)

    for route in (client.wait_route(PUBLIC), border.customer.wait_route(PUBLIC),
                  border.customer.wait_route(OTHER)):
        assert not confined.keys() & route.attributes.keys()
        assert (route.value(99), route.value(wire.EXTENDED_COMMUNITIES)) == (b"unknown", target)
    assert {kind: client.wait_route(OTHER).value(kind) for kind in more} == more


def test_unknown_attributes_are_listed_and_can_be_dropped(network: Network) -> None:
    border = Border(network)
    border.start()
    kestrel = border.kestrel
    border.provider.announce(PUBLIC, more={99: b"abc", 200: b"", wire.ATOMIC_AGGREGATE: b""})

    def unknown_at_customer() -> set[int]:
        return border.customer.wait_route(PUBLIC).attributes.keys() & {99, 200}

    assert unknown_at_customer() == {99, 200}
    assert kestrel.query("show", "route", PUBLIC)[0]["unknown_attributes"] == [99, 200]
    assert "unknown attributes 99 200" in kestrel.ctl("show", "route", PUBLIC)

    kestrel.settings["drop_attributes"] = [99]
    kestrel.reload()
    wait_equal(unknown_at_customer, {200})
    assert kestrel.query("show", "route", PUBLIC)[0]["unknown_attributes"] == [200]
    del kestrel.settings["drop_attributes"]
    kestrel.neighbors[2]["drop_attributes"] = 200
    kestrel.reload()
    wait_equal(unknown_at_customer, {99})
    kestrel.assert_never_reset(*border.outsiders)


def start_route_server(network: Network, role: str, *clients: Kestrel) -> None:
    host = network.host()
    sessions = "".join(bird_session(64999, client.address, client.asn,
                                    f"local {host.ipv4}; rs client; passive; {role}")
                       for client in clients)
    start_bird(host, bird_config(host, sessions))
    for client in clients:
        client.neighbors.append({"address": host.ipv4, "asn": 64999, "name": "server",
                                 "relationship": "route-server"})


@pytest.mark.parametrize("role", ["", "local role rs_server; require roles on;"])
def test_two_members_peer_through_birds_route_server(network: Network, role: str) -> None:
    border = Border(network, internet_baseline=True)
    member = Kestrel(network, 64510, internet_baseline=True, originate=[OTHER])
    start_route_server(network, role, border.kestrel, member)
    border.start()
    member.start()
    for outsider, prefix in zip(border.outsiders, ["2.0.0.0/8", "3.0.0.0/8", PUBLIC]):
        outsider.announce(prefix)

    wait_equal(member.routes, {OTHER: (), PUBLIC: (64500, 703)})
    route = border.customer.wait_route(OTHER)
    assert (route.path, route.value(wire.OTC)) == ((64500, 64510), wire.u32(64999))
    offer = border.kestrel.query("show", "route", OTHER)[0]
    assert (offer["preference"], offer["next_hop"]) == (200, member.address)
    wait_equal(lambda: len(border.kestrel.routes()), 4)
    border.kestrel.wait_settled()
    assert set(border.kestrel.paths("advertised", "server")) == {PUBLIC}
    assert OTHER not in border.provider.routes() | border.peer.routes()


def test_a_role_mismatch_names_both_roles(network: Network) -> None:
    kestrel, bird = Kestrel(network), Bird(network, 64501, options="local role rs_server;")
    kestrel.add_neighbor(bird, "peer")
    kestrel.start()
    bird.start(kestrel)
    wait_for(lambda: "its role is route-server, but ours is peer"
             in kestrel.neighbor(bird)["last_error"], "both roles")
