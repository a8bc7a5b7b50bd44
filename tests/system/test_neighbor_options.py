"""Reflection, default routes, private-AS removal, RFC 8950, and the protection of sessions."""

import contextlib
import socket

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers import Bird, Frr
from harness.speaker import BGP_PORT, Speaker, start_with
from harness.waiting import wait_equal, wait_for

A, B, C = "1.0.1.0/24", "1.0.2.0/24", "1.0.3.0/24"
KEY = "correct-horse"


def test_bird_and_frr_hear_each_other_through_a_reflector(network: Network) -> None:
    kestrel = Kestrel(network, cluster_id="9.9.9.9")
    bird, frr = Bird(network, 64500), Frr(network, 64500)
    for client in (bird, frr):
        kestrel.add_neighbor(client, None, reflector_client=True)
    kestrel.start()
    for client, prefix in ((bird, A), (frr, B)):
        client.start(kestrel)
        client.announce(prefix)

    wait_equal(frr.routes, {A: ()})
    wait_equal(bird.routes, {B: ()})
    route = bird.attributes()[B]
    assert (route["originator_id"], route["cluster_list"]) == (frr.id, "9.9.9.9")
    assert (route["next_hop"], route["local_pref"]) == (frr.address, "100")
    frr.withdraw(B)
    wait_equal(bird.routes, {})


def test_a_reflector_passes_nothing_between_non_clients_and_drops_loops(network: Network) -> None:
    kestrel = Kestrel(network, med="standard")
    client = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    one, other = (Speaker(network, 64500).attach(kestrel, None) for _ in range(2))
    start_with(kestrel, client, one, other)
    one.announce(C, more={wire.CLUSTER_LIST: wire.packed(kestrel.id)})
    one.announce(A, path=[7], more={wire.MED: wire.u32(5)})
    assert client.wait_route(A).value(wire.MED) == wire.u32(5)
    client.announce(B, path=[8])

    for speaker in (one, other):
        wait_equal(speaker.routes, {B: (8,)})
    assert client.routes() == {A: (7,)}

    kestrel.neighbors[0]["reflector_client"] = False
    kestrel.reload()
    for speaker in (client, one, other):
        wait_equal(speaker.routes, {})
    kestrel.assert_never_reset(client)


def test_a_default_route_goes_to_that_customer_alone(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A])
    bird = Bird(network, 64501)
    keys = kestrel.add_neighbor(bird, "customer", default_route=True)
    other = Speaker(network, 64502).attach(kestrel, "customer")
    provider = Speaker(network, 64503).attach(kestrel, "provider")
    start_with(kestrel, other, provider)
    bird.start(kestrel)
    defaults = {"0.0.0.0/0": (64500,), "::/0": (64500,)}
    wait_equal(bird.routes, {A: (64500,), **defaults})
    for speaker in (other, provider):
        wait_equal(lambda: set(speaker.routes()), {A})

    # A provider's default route that comes and goes does not take ours with it.
    provider.announce("0.0.0.0/0")
    other.wait_route("0.0.0.0/0")
    provider.withdraw("0.0.0.0/0")
    other.wait_withdrawn("0.0.0.0/0")
    provider.announce(B)
    wait_equal(bird.routes, {A: (64500,), B: (64500, 64503), **defaults})

    kestrel.more_config = '[[policy.nothing]]\nunless.prefix = "0.0.0.0/0"\nthen = "reject"'
    keys.update(export="nothing")
    kestrel.reload()
    wait_equal(lambda: set(bird.routes()), {"0.0.0.0/0"})
    keys.update(default_route=False)
    kestrel.reload()
    wait_equal(bird.routes, {})
    kestrel.assert_never_reset(bird)


def test_no_default_is_sent_in_place_of_an_installed_one(network: Network) -> None:
    """Promise 4. An import rule is the remedy."""
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", default_route=True)
    provider = Speaker(network, 64503).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.wait_route("0.0.0.0/0")
    provider.announce("0.0.0.0/0", more={wire.COMMUNITIES: wire.u16(65535, 65281)})
    customer.wait_withdrawn("0.0.0.0/0")
    assert "not sent: the route carries no-export" in kestrel.ctl("explain", "0.0.0.0/0")

    kestrel.neighbors[1]["import"] = "default"
    for action, path in (('remove_communities = "no-export"', (64500, 64503)),
                         ('then = "reject"', (64500,))):
        kestrel.more_config = f'[[policy.default]]\nif.prefix = "0.0.0.0/0"\n{action}'
        kestrel.reload()
        wait_equal(lambda: customer.routes().get("0.0.0.0/0"), path)


def test_private_as_numbers_are_removed_for_that_neighbor_alone(network: Network) -> None:
    kestrel = Kestrel(network, 100)
    frr = Frr(network, 200)
    kestrel.add_neighbor(frr, "provider", remove_private_as=True)
    peer = Speaker(network, 300).attach(kestrel, "peer")
    customer = Speaker(network, 64512).attach(kestrel, "customer")
    start_with(kestrel, peer, customer)
    frr.start(kestrel)
    customer.announce(A)
    customer.announce(B, path=[64512, 64511, 65534, 4200000000, 7])

    wait_equal(frr.routes, {A: (100,), B: (100, 64511, 7)})
    assert peer.wait_route(A).path == (100, 64512)


def test_ipv4_routes_cross_an_ipv6_session_with_ipv6_next_hops(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A])
    frr = Frr(network, 64501, transport=6, options="capability extended-nexthop")
    kestrel.add_neighbor(frr, "customer")
    kestrel.host.ip("address flush dev eth0 to 10.0.0.0/24")
    kestrel.start()
    frr.start(kestrel)
    frr.announce(B)

    wait_equal(frr.routes, {A: (64500,)})
    next_hops = frr.query(f"show bgp ipv4 unicast {A}")["paths"][0]["nexthops"]
    assert next_hops[0]["ip"] == kestrel.host.ipv6
    offer, = wait_for(lambda: kestrel.query("show", "route", B), "FRR's route")
    assert offer["best"] and ":" in offer["next_hop"]


@pytest.mark.parametrize("transport", [4, 6])
@pytest.mark.parametrize("kestrel_dials", [True, False])
def test_md5_and_ttl_security_with_bird(network: Network, transport: int,
                                        kestrel_dials: bool) -> None:
    kestrel = Kestrel(network, originate=[A])
    bird = Bird(network, 64501, transport,
                f'password "{KEY}"; ttl security on; passive {"on" if kestrel_dials else "off"};')
    kestrel.add_neighbor(bird, "peer", password=KEY, ttl_security=True, passive=not kestrel_dials)
    kestrel.start()
    bird.start(kestrel)

    wait_equal(bird.routes, {A: (64500,)})
    shown = kestrel.ctl("show", "neighbors") + kestrel.ctl("--json", "show", "neighbors")
    assert KEY not in shown + kestrel.log()


def test_a_reload_corrects_a_wrong_key(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A])
    frr = Frr(network, 64501, options=f"password {KEY}")
    keys = kestrel.add_neighbor(frr, "peer", password="wrong", passive=True)
    kestrel.start()
    frr.start(kestrel)
    wait_for(lambda: kestrel.host.run("nstat", "-asz", "TcpExtTCPMD5Failure").split()[-2] != "0",
             "a signature to fail")
    assert kestrel.neighbor(frr)["established_count"] == 0

    keys["password"] = KEY
    kestrel.reload()
    wait_equal(frr.routes, {A: (64500,)})


@pytest.mark.parametrize("key, value", [("password", KEY), ("ttl_security", True)])
def test_protection_shuts_out_a_neighbor_that_lacks_it_and_no_other(network: Network, key: str,
                                                                    value: object) -> None:
    kestrel = Kestrel(network)
    careless = Speaker(network, 64501).attach(kestrel, "peer", **{key: value})
    ordinary = Speaker(network, 64502).attach(kestrel, "peer")
    start_with(kestrel, ordinary)
    with careless.host.entered(), socket.socket() as tcp:
        tcp.settimeout(1.5)
        with contextlib.suppress(TimeoutError, ConnectionError):
            tcp.connect((kestrel.address, BGP_PORT))
            tcp.sendall(careless.open_message() + wire.message(wire.KEEPALIVE))
            while tcp.recv(4096):
                pass
    assert kestrel.neighbor(careless)["established_count"] == 0

    del kestrel.neighbors[0][key]
    kestrel.reload()
    careless.connect(kestrel)
    kestrel.wait_established(careless)
    kestrel.assert_never_reset(ordinary)


@pytest.mark.parametrize("transport", [4, 6])
def test_ttl_security_refuses_a_distant_caller_and_says_so(network: Network,
                                                           transport: int) -> None:
    kestrel, bird = Kestrel(network), Bird(network, 64501, transport)
    kestrel.add_neighbor(bird, "peer", ttl_security=True, passive=True)
    kestrel.start()
    bird.start(kestrel)

    wait_for(lambda: "its TTL is not 255" in kestrel.log(), "the refusal")
    assert kestrel.neighbor(bird)["established_count"] == 0


@pytest.mark.parametrize("by_reload", [False, True])
def test_one_prefix_past_the_limit_ends_the_session(network: Network, by_reload: bool) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=100)
    peer = Speaker(network, 64502).attach(kestrel, "peer")
    start_with(kestrel, customer, peer)
    for version in (1, 2):
        customer.send(tables.announcements(customer, range(100), version=version))
    wait_equal(lambda: [path[-1] for path in peer.routes().values()], [2] * 100)
    kestrel.assert_never_reset(customer)

    if by_reload:
        kestrel.neighbors[0]["max_prefixes"] = 99
        kestrel.reload()
    else:
        customer.announce("2a00::/32")
    assert customer.wait_notification() == (6, 1)
    wait_equal(peer.routes, {})
    assert "prefix" in kestrel.neighbor(customer)["last_error"]
