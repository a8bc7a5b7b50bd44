"""RFC 7606: each fault replaces a good route, and must cost the route, attribute or session."""

from collections.abc import Iterator
from typing import NamedTuple

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for
from harness.wire import attribute, segments, u16, u32

PREFIX = "192.0.2.0/24"
NLRI = wire.nlri([PREFIX])
IPV6_NLRI = wire.nlri(["2001:db8::/32"])
IPV6_HOP = wire.packed("fd00::2")
MARK = attribute(200, b"replacement")  # tells the faulty UPDATE's route from the one before


class Fault(NamedTuple):
    """An otherwise good UPDATE has `text` in place of its attribute of this kind."""

    kind: int
    text: bytes
    internal: bool = False
    four_byte: bool = True


def bad(kind: int, value: bytes, flags: int | None = None, internal: bool = False,
        four_byte: bool = True) -> Fault:
    return Fault(kind, attribute(kind, value, flags), internal, four_byte)


GOOD_PATH = segments([64501])
WITHDRAW = {
    "origin-length": bad(wire.ORIGIN, bytes(2)),
    "origin-empty": bad(wire.ORIGIN, b""),
    "origin-value": bad(wire.ORIGIN, b"\3"),
    "path-segment-type": bad(wire.AS_PATH, GOOD_PATH + segments([7], kind=5)),
    "path-empty-segment": bad(wire.AS_PATH, GOOD_PATH + b"\2\0"),
    "path-overrun": bad(wire.AS_PATH, b"\2\2" + u32(64501)),
    "path-stray-byte": bad(wire.AS_PATH, GOOD_PATH + b"\2"),
    "path-as-0": bad(wire.AS_PATH, segments([64501, 0, 7])),
    "path-set": bad(wire.AS_PATH, GOOD_PATH + segments([7, 8], kind=wire.AS_SET)),
    "path-confed-set": bad(wire.AS_PATH, GOOD_PATH + segments([7], kind=wire.AS_CONFED_SET)),
    "as4-path-set": bad(wire.AS4_PATH, segments([70_000], kind=wire.AS_SET), four_byte=False),
    "next-hop-length": bad(wire.NEXT_HOP, bytes([10, 0, 0, 2, 0])),
    "next-hop-ours": bad(wire.NEXT_HOP, wire.packed("10.0.0.1")),
    "med-length": bad(wire.MED, bytes(3)),
    "local-pref-length": bad(wire.LOCAL_PREF, bytes(3), internal=True),
    "originator-length": bad(wire.ORIGINATOR_ID, bytes(5), internal=True),
    "cluster-list-length": bad(wire.CLUSTER_LIST, bytes(6), internal=True),
    "cluster-list-empty": bad(wire.CLUSTER_LIST, b"", internal=True),
    "communities-length": bad(wire.COMMUNITIES, bytes(6)),
    "communities-empty": bad(wire.COMMUNITIES, b""),
    "extended-length": bad(wire.EXTENDED_COMMUNITIES, bytes(12)),
    "extended-empty": bad(wire.EXTENDED_COMMUNITIES, b""),
    "large-21-bytes": bad(wire.LARGE_COMMUNITIES, bytes(21)),
    "large-empty": bad(wire.LARGE_COMMUNITIES, b""),
    "otc-length": bad(wire.OTC, bytes(3)),
    "origin-optional": bad(wire.ORIGIN, b"\0", wire.OPTIONAL | wire.TRANSITIVE),
    "path-not-transitive": bad(wire.AS_PATH, GOOD_PATH, 0),
    "med-transitive": bad(wire.MED, u32(1), wire.OPTIONAL | wire.TRANSITIVE),
    "communities-well-known": bad(wire.COMMUNITIES, u32(1), wire.TRANSITIVE),
    "no-origin": Fault(wire.ORIGIN, b""),
    "no-path": Fault(wire.AS_PATH, b""),
    "no-next-hop": Fault(wire.NEXT_HOP, b""),
    "last-overruns-block": Fault(wire.COMMUNITIES, attribute(wire.COMMUNITIES, u32(1, 2))[:-1]),
    "last-header-cut": Fault(wire.COMMUNITIES, attribute(wire.COMMUNITIES, u32(1))[:2]),
    "harsher-than-discard": Fault(
        wire.ORIGIN, attribute(wire.ATOMIC_AGGREGATE, b"x") + attribute(wire.ORIGIN, b"\7")),
}
DISCARD = {
    "external-local-pref": bad(wire.LOCAL_PREF, u32(999)),
    "external-local-pref-length": bad(wire.LOCAL_PREF, bytes(3)),
    "external-originator": bad(wire.ORIGINATOR_ID, wire.packed("10.0.0.1")),
    "external-cluster-list": bad(wire.CLUSTER_LIST, wire.packed("10.0.0.1")),
    "atomic-aggregate-length": bad(wire.ATOMIC_AGGREGATE, b"x"),
    "aggregator-length": bad(wire.AGGREGATOR, u16(7) + u32(1)),
    "old-aggregator-length": bad(wire.AGGREGATOR, u32(7, 1), four_byte=False),
    "aggregator-as-0": bad(wire.AGGREGATOR, u32(0, 1)),
    "as4-path-from-new-speaker": bad(wire.AS4_PATH, segments([70_000])),
    "as4-path-overrun": bad(wire.AS4_PATH, b"\2\2" + u32(70_000), four_byte=False),
    "as4-path-as-0": bad(wire.AS4_PATH, segments([0]), four_byte=False),
    "as4-path-too-long": bad(wire.AS4_PATH, segments([70_000, 70_001]), four_byte=False),
    "as4-aggregator-length": bad(wire.AS4_AGGREGATOR, bytes(7), four_byte=False),
    "as4-aggregator-as-0": bad(wire.AS4_AGGREGATOR, u32(0, 1), four_byte=False),
    "unknown-not-transitive": bad(201, b"local", wire.OPTIONAL),
}

MANDATORY = attribute(wire.ORIGIN, b"\0") + attribute(wire.AS_PATH, GOOD_PATH)
GOOD = MANDATORY + attribute(wire.NEXT_HOP, wire.packed("10.0.0.2"))
REACH = wire.mp_reach(6, IPV6_HOP, IPV6_NLRI)
UNREACH = wire.mp_unreach(6, IPV6_NLRI)


def multiprotocol(kind: int, value: bytes, flags: int | None = None) -> bytes:
    return wire.update(attribute(kind, value, flags) + MANDATORY)


# The subcodes of UPDATE Message Error that RFC 4271 §6.3, 4760 §7 and 7606 allow.
RESET = {
    "reach-next-hop-length": (
        multiprotocol(wire.MP_REACH, wire.mp_reach(6, IPV6_HOP + b"x", IPV6_NLRI)), {9}),
    "reach-prefix-length": (
        multiprotocol(wire.MP_REACH, wire.mp_reach(6, IPV6_HOP, b"\x81" + bytes(17))), {9}),
    "reach-prefix-cut": (multiprotocol(wire.MP_REACH, REACH[:-1]), {9}),
    "reach-short": (multiprotocol(wire.MP_REACH, REACH[:4]), {9}),
    "reach-flags": (multiprotocol(wire.MP_REACH, REACH, wire.TRANSITIVE), {9}),
    "unreach-prefix-cut": (multiprotocol(wire.MP_UNREACH, UNREACH[:-1]), {9}),
    "unreach-short": (multiprotocol(wire.MP_UNREACH, UNREACH[:2]), {9}),
    "unreach-flags": (multiprotocol(wire.MP_UNREACH, UNREACH, wire.TRANSITIVE), {9}),
    "reach-twice": (wire.update(attribute(wire.MP_REACH, REACH) * 2 + MANDATORY), {1}),
    "unreach-twice": (wire.update(attribute(wire.MP_UNREACH, UNREACH) * 2), {1}),
    "unknown-well-known": (wire.update(GOOD + attribute(202, b"", wire.TRANSITIVE), NLRI), {2}),
    "withdrawn-length-overruns": (wire.message(wire.UPDATE, u16(9) + NLRI + u16(0)), {1}),
    "attribute-length-overruns": (wire.message(wire.UPDATE, u16(0, 200) + GOOD + NLRI), {1}),
    "prefix-too-long": (wire.update(GOOD, b"\x21" + bytes(5)), {10}),
    "prefix-cut": (wire.update(GOOD, NLRI[:-1]), {10}),
    "withdrawn-too-long": (wire.update(withdrawn=b"\x21" + bytes(5)), {10}),
    "withdrawn-cut": (wire.update(withdrawn=NLRI[:-1]), {10}),
    "fault-but-nothing-announced": (wire.update(attribute(wire.ORIGIN, b"\7")), {1, 6}),
    "fault-and-an-empty-reach": (
        wire.update(attribute(wire.MP_REACH, wire.mp_reach(6, IPV6_HOP, b"")) + MANDATORY
                    + attribute(wire.MED, b"x")), {1}),
    "harsher-than-withdraw": (wire.update(attribute(wire.ORIGIN, b"\7"), NLRI[:-1]), {10}),
}


class Chain:
    """sender -> kestrel -> listener, with a good route for PREFIX passed along."""

    def __init__(self, network: Network, internal: bool = False, four_byte: bool = True) -> None:
        self.kestrel = Kestrel(network, 64500)
        self.sender = Speaker(network, 64500 if internal else 64501, four_byte=four_byte)
        self.sender.attach(self.kestrel, None if internal else "provider")
        self.listener = Speaker(network, 64502).attach(self.kestrel, "customer")
        start_with(self.kestrel, self.sender, self.listener)
        self.sender.announce(PREFIX, path=[64501])
        self.listener.wait_route(PREFIX)

    def replace(self, fault: Fault) -> None:
        others = (attribute(kind, value) for kind, value in self.sender.attributes([64501]).items()
                  if kind != fault.kind)
        self.sender.send(wire.update(b"".join(others) + MARK + fault.text, NLRI))

    def wait_replacement(self) -> wire.Route:
        def replacement() -> wire.Route | None:
            route = self.listener.session.routes.get(PREFIX)
            return route if route and 200 in route.attributes else None
        return wait_for(replacement, "the replacement")


def cases(table: dict[str, Fault]) -> Iterator[object]:
    return (pytest.param(fault, id=name) for name, fault in table.items())


@pytest.mark.parametrize("fault", cases(WITHDRAW))
def test_treat_as_withdraw(network: Network, fault: Fault) -> None:
    chain = Chain(network, fault.internal, fault.four_byte)
    chain.replace(fault)
    chain.listener.wait_withdrawn(PREFIX)
    chain.sender.announce("198.51.100.0/24")
    wait_equal(lambda: list(chain.kestrel.routes()), ["198.51.100.0/24"])
    chain.kestrel.assert_never_reset(chain.sender, chain.listener)


@pytest.mark.parametrize("fault", cases(DISCARD))
def test_attribute_discard(network: Network, fault: Fault) -> None:
    chain = Chain(network, fault.internal, fault.four_byte)
    chain.replace(fault)
    route = chain.wait_replacement()
    assert route.path == (64500, 64501)
    assert route.attributes.keys() == {wire.ORIGIN, wire.AS_PATH, wire.NEXT_HOP, wire.OTC, 200}
    chain.kestrel.assert_never_reset(chain.sender, chain.listener)


@pytest.mark.parametrize("name", RESET)
def test_session_reset(network: Network, name: str) -> None:
    message, subcodes = RESET[name]
    chain = Chain(network)
    chain.sender.send(message)
    notification = chain.sender.wait_notification()
    assert notification.code == 3 and notification.subcode in subcodes
    chain.listener.wait_withdrawn(PREFIX)
    chain.kestrel.assert_never_reset(chain.listener)


def test_of_a_repeated_attribute_the_first_counts(network: Network) -> None:
    chain = Chain(network)
    chain.replace(Fault(wire.COMMUNITIES, attribute(wire.COMMUNITIES, u32(1))
                        + attribute(wire.COMMUNITIES, u32(2))))
    assert chain.wait_replacement().value(wire.COMMUNITIES) == u32(1)


def test_a_fault_withdraws_every_prefix_of_its_message_and_is_logged(network: Network) -> None:
    chain = Chain(network)
    chain.sender.announce("2001:db8::/32")
    chain.listener.wait_route("2001:db8::/32")
    message = wire.update(attribute(wire.MP_REACH, REACH) + GOOD + attribute(wire.MED, b"x"), NLRI)
    chain.sender.send(message)
    wait_equal(chain.listener.routes, {})
    wait_for(lambda: message[wire.HEADER_SIZE:].hex() in chain.kestrel.log(), "the message's bytes")
    assert PREFIX in chain.kestrel.log()


def test_a_wrong_first_as_costs_the_route_under_the_baseline(network: Network) -> None:
    kestrel = Kestrel(network, 3333, internet_baseline=True)
    sender = Speaker(network, 3356).attach(kestrel, "provider")
    start_with(kestrel, sender)
    sender.announce("8.8.8.0/24", path=[3356, 15169])
    wait_equal(kestrel.routes, {"8.8.8.0/24": (3356, 15169)})
    sender.announce("8.8.8.0/24", path=[174, 15169])
    wait_equal(kestrel.routes, {})
    kestrel.assert_never_reset(sender)
