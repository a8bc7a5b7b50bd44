"""Routes that other daemons have left stuck or passed on damaged."""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
OTHER = "198.51.100.0/24"


def pass_through(network: Network, **sender_keys: object) -> tuple[Kestrel, Speaker, Speaker]:
    kestrel = Kestrel(network, 64500)
    sender = Speaker(network, 64501, extended_messages=True)
    sender.attach(kestrel, "customer", **sender_keys)
    listener = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, sender, listener)
    return kestrel, sender, listener


def mentions(speaker: Speaker, prefix: str) -> int:
    return sum(prefix in update.withdrawn or prefix in update.announced
               for update in speaker.session.updates)


@pytest.mark.parametrize("successor_is_internal", [False, True], ids=["provider", "internal"])
def test_a_new_best_route_that_may_not_be_exported_withdraws_the_old(
        network: Network, successor_is_internal: bool) -> None:
    kestrel = Kestrel(network, 64500, originate=[PREFIX] if successor_is_internal else [])
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    peer = Speaker(network, 64502).attach(kestrel, "peer")
    bystander = Speaker(network, 64503).attach(kestrel, "peer")
    successor = Speaker(network, 64500 if successor_is_internal else 64504)
    successor.attach(kestrel, None if successor_is_internal else "provider")
    start_with(kestrel, customer, peer, successor)
    successor.announce(PREFIX, path=[64504])
    if not successor_is_internal:
        customer.announce(PREFIX)
    peer.wait_route(PREFIX)

    if successor_is_internal:
        kestrel.settings["originate"] = []
        kestrel.reload()
    else:
        customer.withdraw(PREFIX)

    peer.wait_withdrawn(PREFIX)
    wait_equal(customer.routes, {PREFIX: (64500, 64504)})
    bystander.connect(kestrel)
    successor.withdraw(PREFIX)
    customer.wait_withdrawn(PREFIX)
    customer.announce(OTHER)
    bystander.wait_route(OTHER)
    assert mentions(bystander, PREFIX) == 0


def test_a_large_unknown_attribute_leaves_as_it_came_but_partial(network: Network) -> None:
    _, sender, listener = pass_through(network)
    value = bytes(index * 7 % 256 for index in range(3000))
    sender.announce(PREFIX, more={99: value})
    flags = wire.OPTIONAL | wire.TRANSITIVE | wire.PARTIAL
    assert listener.wait_route(PREFIX).attributes[99] == (flags, value)


@pytest.mark.parametrize("length", [254, 255, 256, 1000])
def test_a_long_path_leaves_intact_behind_our_as(network: Network, length: int) -> None:
    _, sender, listener = pass_through(network)
    path = (64501, *range(70_001, 70_000 + length))
    sender.announce(PREFIX, path=path)
    assert listener.wait_route(PREFIX).path == (64500, *path)


@pytest.mark.parametrize("prefix", [PREFIX, "2001:db8::/32"])
def test_a_route_is_sent_while_it_fits_a_message_and_withdrawn_after(network: Network,
                                                                     prefix: str) -> None:
    kestrel, sender, listener = pass_through(network)
    room = 4096 - len(sender.announcement([prefix], more={99: bytes(300)})) + 300
    # Our AS and OTC; for IPv6 also a link-local next hop, and a second byte of MP_REACH's length.
    growth = 4 + 7 + (16 + 1 if ":" in prefix else 0)
    fitting = bytes(room - growth)
    sender.announce(prefix, more={99: fitting})
    assert listener.wait_route(prefix).value(99) == fitting

    sender.announce(prefix, more={99: bytes(room - growth + 1)})
    sender.announce(OTHER)

    wait_equal(listener.routes, {OTHER: (64500, 64501)})
    assert prefix in kestrel.routes()
    kestrel.wait_settled()
    kestrel.assert_never_reset(sender, listener)


def test_an_ipv6_next_hop_has_our_link_local_address_second(network: Network) -> None:
    kestrel, sender, listener = pass_through(network)
    sender.announce("2001:db8::/32")
    route = listener.wait_route("2001:db8::/32")
    assert route.next_hop == kestrel.host.ipv6
    own = kestrel.host.run("ip", "-6", "address", "show", "dev", "eth0", "scope", "link")
    assert f"inet6 {route.link_local}/64" in own


def test_a_looped_replacement_removes_the_route_that_it_replaces(network: Network) -> None:
    kestrel, sender, listener = pass_through(network)
    sender.announce(PREFIX)
    listener.wait_route(PREFIX)
    sender.announce(PREFIX, path=[64501, 64500, 7])
    listener.wait_withdrawn(PREFIX)
    assert kestrel.routes() == {}


def test_bits_past_a_prefixs_length_are_ignored(network: Network) -> None:
    _, sender, listener = pass_through(network, accept_default_route=True)
    sender.announce("192.0.3.0/23", "0.0.0.0/0")
    wait_equal(lambda: set(listener.routes()), {"192.0.2.0/23", "0.0.0.0/0"})
    sender.withdraw("192.0.2.0/23", "0.0.0.0/0")
    wait_equal(listener.routes, {})


def test_a_prefix_both_withdrawn_and_announced_counts_as_announced(network: Network) -> None:
    _, sender, listener = pass_through(network)
    _, attributes, prefixes = wire.split_update(sender.announcement([PREFIX])[wire.HEADER_SIZE:])
    sender.send(wire.update(attributes, announced=prefixes, withdrawn=prefixes))
    sender.announce(OTHER, path=[64501, 7])
    wait_equal(listener.routes, {PREFIX: (64500, 64501), OTHER: (64500, 64501, 7)})


def test_withdrawing_a_route_that_was_never_best_can_change_the_winner(network: Network) -> None:
    kestrel = Kestrel(network)
    a, b, c = (Speaker(network, asn).attach(kestrel, "provider") for asn in (1, 2, 1))
    start_with(kestrel, a, b, c)
    a.announce(PREFIX, more={wire.MED: wire.u32(200)})
    b.announce(PREFIX)
    c.announce(PREFIX, more={wire.MED: wire.u32(100)})

    def winners() -> list[str]:
        return [route["neighbor"] for route in kestrel.query("show", "routes")]

    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 3)
    wait_equal(winners, [b.address])
    c.withdraw(PREFIX)
    wait_equal(winners, [a.address])
