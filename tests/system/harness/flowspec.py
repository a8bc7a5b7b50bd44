"""FlowSpec on the wire (RFC 8955, 8956), and a scripted speaker of it."""

import ipaddress
import struct
from collections.abc import Mapping, Sequence

from . import wire
from .kestrel import Kestrel
from .network import Network
from .router import AsPath, ip_version
from .speaker import Connection, Session, Speaker

SAFI = 133
EXTENDED_COMMUNITIES = 16
(DESTINATION, SOURCE, PROTOCOL, PORT, DESTINATION_PORT, SOURCE_PORT, ICMP_TYPE, ICMP_CODE,
 TCP_FLAGS, LENGTH, DSCP, FRAGMENT, FLOW_LABEL) = range(1, 14)
EQUAL, GREATER, LESS, AND = 1, 2, 4, 0x40


def rate(value: float, subtype: int = 6) -> bytes:
    return bytes([0x80, subtype, 0, 0]) + struct.pack(">f", value)


DISCARD = rate(0)


def pattern(kind: int, prefix: str, offset: int = 0) -> bytes:
    network = ipaddress.ip_network(prefix)
    count = network.prefixlen - offset
    bits = int(network.network_address) >> network.max_prefixlen - network.prefixlen
    value = (bits % (1 << count) << -count % 8).to_bytes((count + 7) // 8, "big")
    return bytes([kind, network.prefixlen, *([offset] if network.version == 6 else [])]) + value


def component(kind: int, *terms: tuple[int, int]) -> bytes:
    """Each term is an operator and a value."""
    encoded = bytes([kind])
    for position, (operator, value) in enumerate(terms, 1):
        size = 0 if value < 1 << 8 else 1 if value < 1 << 16 else 2
        encoded += bytes([operator | size << 4 | (position == len(terms)) << 7])
        encoded += value.to_bytes(1 << size, "big")
    return encoded


def towards(prefix: str) -> bytes:
    return pattern(DESTINATION, prefix)


def framed(rule: bytes) -> bytes:
    return (bytes([len(rule)]) if len(rule) < 240 else wire.u16(0xf000 | len(rule))) + rule


def unframed(rules: bytes) -> list[bytes]:
    found = []
    while rules:
        start = 1 if rules[0] < 240 else 2
        end = start + (wire.number(rules[:start]) & 0xfff)
        assert end <= len(rules)
        found.append(rules[start:end])
        rules = rules[end:]
    return found


class FlowSession(Session):
    def __init__(self, connection: Connection, speaker: Speaker) -> None:
        self.rules: dict[bytes, dict[int, wire.Attribute]] = {}
        self.rule_messages = 0
        super().__init__(connection, speaker)

    def _record(self, kind: int, body: bytes) -> None:
        block = wire.split_update(body)[1] if kind == wire.UPDATE else b""
        attributes = wire.parse_attributes(block)
        listing = attributes.get(wire.MP_REACH) or attributes.get(wire.MP_UNREACH)
        if not listing or listing.value[2] != SAFI:
            super()._record(kind, body)
        elif wire.MP_REACH in attributes:
            self.rules |= dict.fromkeys(unframed(listing.value[5:]), attributes)
            self.rule_messages += 1
        else:
            for rule in unframed(listing.value[3:]):
                del self.rules[rule]
                self.rule_messages += 1


class FlowSpeaker(Speaker):
    session: FlowSession

    def __init__(self, network: Network, asn: int) -> None:
        super().__init__(network, asn)
        self.capabilities += b"".join(wire.capability(wire.MULTIPROTOCOL, wire.u16(afi, SAFI))
                                      for afi in wire.AFI.values())

    def attach(self, kestrel: Kestrel, relationship: str | None, **keys: object) -> "FlowSpeaker":
        super().attach(kestrel, relationship, flowspec=True, **keys)
        return self

    def establish(self, connection: Connection) -> None:
        connection.send(wire.message(wire.KEEPALIVE))
        self.session = FlowSession(connection, self)

    def offer(self, listing: bytes, version: int = 4, action: bytes = DISCARD,
              path: Sequence[int] | None = None, more: Mapping[int, bytes] | None = None) -> bytes:
        values = {wire.MP_REACH: wire.u16(wire.AFI[version]) + bytes([SAFI, 0, 0]) + listing,
                  **self.attributes(path), **({EXTENDED_COMMUNITIES: action} if action else {}),
                  **(more or {})}
        del values[wire.NEXT_HOP]
        return wire.update(b"".join(wire.attribute(*item) for item in values.items()))

    def filter(self, rule: bytes, version: int = 4, action: bytes = DISCARD,
               path: Sequence[int] | None = None) -> None:
        self.send(self.offer(framed(rule), version, action, path))

    def filter_all(self, prefixes: Sequence[str], rest: bytes = b"") -> None:
        """Prefixes of one family, in as few messages as is simple."""
        self.send(b"".join(
            self.offer(b"".join(framed(towards(prefix) + rest) for prefix in prefixes[at:at + 100]),
                       ip_version(prefixes[0]))
            for at in range(0, len(prefixes), 100)))

    def unfilter(self, rule: bytes, version: int = 4) -> None:
        self.send(wire.update(wire.attribute(
            wire.MP_UNREACH, wire.u16(wire.AFI[version]) + bytes([SAFI]) + framed(rule))))

    def rules(self) -> dict[bytes, AsPath]:
        return {rule: wire.parse_path(attributes[wire.AS_PATH].value)
                for rule, attributes in self.session.rules.copy().items()}


def states(kestrel: Kestrel) -> dict[str, str]:
    return {rule["match"]: rule["reason"] for rule in kestrel.query("show", "filters")}


def installed(kestrel: Kestrel) -> list[str]:
    return [rule["match"] for rule in kestrel.query("show", "filters") if rule["installed"]]
