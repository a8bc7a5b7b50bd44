"""The finer points of the RFCs, seen on the wire. docs/standards.md lists the RFCs."""

import socket

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import BGP_PORT, Connection, Speaker, start_with
from harness.waiting import PATIENCE, wait_equal

PREFIX, OTHER = "192.0.2.0/24", "198.51.100.0/24"
PREFIX6 = "2001:db8::/32"
EXTENDED_NEXT_HOP = wire.capability(5, wire.u16(1, 1, 2))


def reach(version: int, next_hop: bytes, prefix: str) -> bytes:
    """An internal neighbor's announcement, with the next hop spelt out."""
    values = {wire.MP_REACH: wire.mp_reach(version, next_hop, wire.nlri([prefix])),
              wire.ORIGIN: b"\0", wire.AS_PATH: b"", wire.LOCAL_PREF: wire.u32(100)}
    return wire.update(b"".join(wire.attribute(*item) for item in values.items()))


def connect_over_ipv6(speaker: Speaker, kestrel: Kestrel) -> None:
    with speaker.host.entered():
        tcp = socket.create_connection((kestrel.host.ipv6, BGP_PORT), PATIENCE)
    connection = Connection(tcp, speaker.host)
    connection.expect(wire.OPEN)
    connection.send(speaker.open_message())
    connection.expect(wire.KEEPALIVE)
    speaker.establish(connection)
    kestrel.wait_established(speaker)


def test_non_transitive_extended_communities_stay_within_the_as(network: Network) -> None:
    """RFC 4360 §6."""
    target, bandwidth = b"\0\2" + bytes(6), b"\x40\4" + bytes(6)
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    internal = Speaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, provider, customer, internal)
    around = {wire.ATOMIC_AGGREGATE: b"", 200: b"unknown"}
    mixed = bandwidth * 40 + target + bandwidth
    provider.announce(PREFIX, more={**around, wire.EXTENDED_COMMUNITIES: mixed})
    provider.announce(OTHER, more={**around, wire.EXTENDED_COMMUNITIES: bandwidth})

    assert internal.wait_route(PREFIX).value(wire.EXTENDED_COMMUNITIES) == mixed
    for prefix, expected in ((PREFIX, target), (OTHER, None)):
        route = customer.wait_route(prefix)
        assert route.value(wire.EXTENDED_COMMUNITIES) == expected
        assert {kind: route.value(kind) for kind in around} == around


def test_a_link_local_next_hop_is_not_reflected(network: Network) -> None:
    """RFC 2545 §3: it would name nobody, or somebody else, on the receiver's link."""
    kestrel = Kestrel(network, 64500)
    sender, receiver = (Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
                        for _ in range(2))
    start_with(kestrel, sender, receiver)
    link_local = wire.packed("fe80::2")
    sender.send(reach(6, link_local, PREFIX6))
    sender.send(reach(6, bytes(16) + link_local, "2001:db9::/32"))
    sender.send(reach(6, wire.packed(sender.host.ipv6) + link_local, "2001:dba::/32"))

    assert receiver.wait_route(PREFIX6).next_hop == kestrel.host.ipv6
    assert receiver.wait_route("2001:db9::/32").next_hop == kestrel.host.ipv6
    assert receiver.wait_route("2001:dba::/32").next_hop == sender.host.ipv6


def test_an_ipv6_next_hop_is_reflected_to_the_clients_that_take_it(network: Network) -> None:
    """RFC 8950 §5, on a reflector that has an IPv4 address too."""
    kestrel = Kestrel(network, 64500)
    sender, able, unable = speakers = [Speaker(network, 64500) for _ in range(3)]
    for speaker in speakers:
        speaker.address = speaker.host.ipv6
        speaker.capabilities += b"" if speaker is unable else EXTENDED_NEXT_HOP
        speaker.attach(kestrel, None, reflector_client=True)
    kestrel.start()
    for speaker in speakers:
        connect_over_ipv6(speaker, kestrel)
    sender.send(reach(4, wire.packed(sender.host.ipv6), PREFIX))
    assert able.wait_route(PREFIX).next_hop == sender.host.ipv6

    sender.send(reach(4, wire.packed(sender.host.ipv4), OTHER))
    unable.wait_route(OTHER)
    assert PREFIX not in unable.routes()


def test_no_export_rule_sees_a_customer_tag_from_outside(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer", export="mark")
    kestrel.more_config = '[[policy.mark]]\nif.community = "64500:1:1"\nset_med = 7\n'
    start_with(kestrel, provider, customer)
    provider.announce(PREFIX, more={wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)})
    assert customer.wait_route(PREFIX).value(wire.MED) is None


def test_notifications_name_what_caused_them(network: Network) -> None:
    """RFC 4271 §6.1, RFC 6608 §4 and RFC 5492 §5."""
    kestrel = Kestrel(network, 64500)
    speaker = Speaker(network, 64501).attach(kestrel, "peer", families="ipv6")
    kestrel.start()
    greeting, keepalive = speaker.open_message(), wire.message(wire.KEEPALIVE)
    ipv6_unicast = wire.capability(wire.MULTIPROTOCOL, wire.u16(2, 1))
    for said, expected in (
            (keepalive, bytes([5, 1, wire.KEEPALIVE])),
            (greeting + wire.update(), bytes([5, 2, wire.UPDATE])),
            (greeting + keepalive + greeting, bytes([5, 3, wire.OPEN])),
            (greeting + keepalive + wire.message(wire.ROUTE_REFRESH, bytes(3)),
             bytes([1, 2, 0, 22])),
            (wire.open_message(64501, 90, speaker.id, b""), bytes([2, 7]) + ipv6_unicast)):
        connection = speaker.dial_until_greeted(kestrel)
        connection.send(said)
        assert list(iter(connection.receive, None))[-1] == (wire.NOTIFICATION, expected)


@pytest.mark.parametrize("four_byte", [True, False])
def test_bmp_reports_the_open_as_it_was_received(network: Network, four_byte: bool) -> None:
    """RFC 7854 §4.10, with a capability that Kestrel does not know."""
    kestrel = Kestrel(network, 64500)
    speaker = Speaker(network, 64501, four_byte=four_byte).attach(kestrel, "peer")
    speaker.capabilities += wire.capability(73, b"\4edge\0")
    with kestrel.host.entered():
        collector = network.enter_context(socket.create_server(("127.0.0.1", 1790)))
    collector.settimeout(PATIENCE)
    kestrel.more_config = '[bmp]\ncollectors = "127.0.0.1:1790"\n'
    start_with(kestrel, speaker)

    feed = network.enter_context(collector.accept()[0])
    feed.settimeout(PATIENCE)
    with feed.makefile("rb") as stream:
        for _ in ("Initiation", "Peer Up"):
            body = stream.read(wire.number(stream.read(6)[1:5]) - 6)
    assert body.endswith(speaker.open_message())
    assert body[1] == (0 if four_byte else 0x20)  # the A flag


def test_the_longest_path_of_an_old_speaker_costs_no_session(network: Network) -> None:
    """With four-byte numbers it fits no message, so its predecessor is withdrawn (RFC 8654 §4)."""
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64501, four_byte=False, extended_messages=True)
    provider.attach(kestrel, "provider")
    customer = Speaker(network, 64502, extended_messages=True).attach(kestrel, "customer")
    kestrel.neighbors[0]["import"] = "mark"
    kestrel.more_config = "[[policy.mark]]\nset_med = 7\n"
    start_with(kestrel, provider, customer)
    provider.announce(PREFIX)
    customer.wait_route(PREFIX)
    path = (64501, *range(1, 23_000), *range(24_000, 33_500))
    provider.announce(PREFIX, path=path)
    customer.wait_withdrawn(PREFIX)
    assert kestrel.routes() == {PREFIX: path}
    kestrel.assert_never_reset(provider, customer)


def test_a_rule_removes_the_med_before_the_choice(network: Network) -> None:
    """RFC 4271 §5.1.4."""
    kestrel = Kestrel(network, 64500)
    first, second = (Speaker(network, 64501).attach(kestrel, "provider") for _ in range(2))
    internal = Speaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, first, second, internal)
    first.announce(PREFIX, more={wire.MED: wire.u32(20)})
    second.announce(PREFIX, more={wire.MED: wire.u32(10)})
    wait_equal(lambda: internal.wait_route(PREFIX).value(wire.MED), wire.u32(10))

    kestrel.neighbors[0]["import"] = "no-med"
    kestrel.more_config = "[[policy.no-med]]\nremove_med = true\n"
    kestrel.reload()

    wait_equal(lambda: internal.wait_route(PREFIX).value(wire.MED), None)
    assert kestrel.query("show", "routes")[0]["neighbor"] == first.address
