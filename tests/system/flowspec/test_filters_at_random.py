"""Random rules meet random packets in the kernel. The verdicts come from the RFCs' own words."""

import functools
import ipaddress
import json
import random
import socket
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import flowspec as flow
from harness import wire
from harness.flowspec import FlowSpeaker
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.packets import forward_packets
from harness.speaker import start_with
from harness.waiting import PATIENCE, wait_equal

SPACES = {4: ("11.0.0.0/24", "12.0.0.0/24"), 6: ("2a00::/120", "2a01::/120")}
PORTS = [0, 53, 123, 256, 1024, 65535]
NUMBERS = {flow.PROTOCOL: [1, 6, 17, 47, 58], flow.PORT: PORTS, flow.DESTINATION_PORT: PORTS,
           flow.SOURCE_PORT: PORTS, flow.ICMP_TYPE: [0, 8, 128], flow.ICMP_CODE: [0, 1, 255],
           flow.TCP_FLAGS: [0, 2, 16, 18, 4, 0x101], flow.LENGTH: [30, 60, 80, 88, 120, 300],
           flow.DSCP: [0, 1, 46, 63], flow.FRAGMENT: [1, 2, 4, 8, 6, 10],
           flow.FLOW_LABEL: [0, 5, 0xfffff]}
MARK = b"kestrel!"
Terms = list[tuple[int, int]]


@dataclass
class Packet:
    """`fields` has what a rule can see. A port has two values."""
    fields: dict[int, list[int]]
    data: bytes


@dataclass
class Rule:
    patterns: dict[int, tuple[int, int, int]]  # the bits, their offset and the prefix's length
    lists: dict[int, Terms]
    encoded: dict[int, bytes]
    action: bytes

    @property
    def nlri(self) -> bytes:
        return b"".join(self.encoded.values())


def holds(kind: int, terms: Terms, found: int) -> bool:
    groups: list[bool] = []
    for operator, value in terms:
        if kind in (flow.TCP_FLAGS, flow.FRAGMENT):
            result = (found & value == value if operator & 1 else found & value != 0) \
                != bool(operator & 2)
        else:
            result = bool(operator & (1 if found == value else 2 if found > value else 4))
        groups.append(groups.pop() and result if operator & flow.AND and groups else result)
    return any(groups)


def matches(rule: Rule, packet: Packet, width: int) -> bool:
    return (all((packet.fields[kind][0] ^ bits) % (1 << width - offset) >> width - length == 0
                for kind, (bits, offset, length) in rule.patterns.items())
            and all(any(holds(kind, terms, found) for found in packet.fields.get(kind, []))
                    for kind, terms in rule.lists.items()))


def compare(one: Rule, other: Rule, width: int) -> int:
    """RFC 8955 §5.1 and RFC 8956 §4. Below zero if the first applies first."""
    for kind in range(1, 14):
        ours, theirs = one.encoded.get(kind), other.encoded.get(kind)
        if ours == theirs:
            continue
        if ours is None or theirs is None:
            return 1 if ours is None else -1
        if kind > flow.SOURCE:
            return -1 if ours < theirs else 1
        (bits, offset, length), (their_bits, their_offset, their_length) = \
            one.patterns[kind], other.patterns[kind]
        spare = width - min(length, their_length)
        return (offset - their_offset or (bits >> spare) - (their_bits >> spare)
                or their_length - length)
    return 0


def address_in(space: str, chance: random.Random) -> int:
    return int(ipaddress.ip_network(space).network_address) + chance.randrange(16, 32)


def random_rule(version: int, chance: random.Random) -> Rule:
    width = 32 if version == 4 else 128
    rule = Rule({}, {}, {}, chance.choice([flow.DISCARD, flow.DISCARD, b"", flow.rate(1e9)]))
    for kind, space, share in zip((flow.DESTINATION, flow.SOURCE), SPACES[version], (0.9, 0.5)):
        if chance.random() < share:
            length = chance.choice([0, *[width - spare for spare in (0, 0, 0, 1, 2, 3)]])
            offset = chance.choice([0, 0, 0, 64, 123]) if version == 6 and length else 0
            bits = address_in(space, chance) % (1 << width - offset) >> width - length
            bits <<= width - length
            rule.patterns[kind] = bits, offset, length
            address = ipaddress.ip_address(bits.to_bytes(width // 8, "big"))
            rule.encoded[kind] = flow.pattern(kind, f"{address}/{length}", offset)
    kinds = [kind for kind in NUMBERS if version == 6 or kind != flow.FLOW_LABEL]
    for kind in sorted(chance.sample(kinds, chance.choice([1, 1, 2, 3]))):
        operators = 4 if kind in (flow.TCP_FLAGS, flow.FRAGMENT) else 8
        rule.lists[kind] = [(chance.randrange(operators) | chance.choice([0, flow.AND]),
                             chance.choice(NUMBERS[kind])) for _ in range(chance.randint(1, 3))]
        rule.encoded[kind] = flow.component(kind, *rule.lists[kind])
    return rule


def crowding_rule(version: int, chance: random.Random) -> Rule:
    """They all share a chain, which is long enough to have branches."""
    rule = Rule({}, {}, {}, chance.choice([flow.DISCARD, b""]))
    for kind in (flow.DESTINATION_PORT, flow.SOURCE_PORT, flow.DSCP,
                 flow.FRAGMENT if version == 4 else flow.FLOW_LABEL):
        rule.lists[kind] = [(flow.EQUAL, chance.choice(NUMBERS[kind]))]
        rule.encoded[kind] = flow.component(kind, *rule.lists[kind])
    return rule


def random_packet(version: int, number: int, chance: random.Random) -> Packet:
    def pick(kind: int) -> int:
        return chance.choice(NUMBERS[kind])

    destination, source = (address_in(space, chance) for space in SPACES[version])
    protocol, dscp, label = pick(flow.PROTOCOL), pick(flow.DSCP), pick(flow.FLOW_LABEL)
    offset, more = chance.choice([(0, 0), (0, 0), (0, 0), (0, 1), (100, 1), (100, 0)])
    forbids = int(version == 4 and chance.random() < 0.3)
    ports, flags = [pick(flow.PORT), pick(flow.PORT)], pick(flow.TCP_FLAGS)
    icmp = [pick(flow.ICMP_TYPE), pick(flow.ICMP_CODE)]
    is_icmp = protocol == (1 if version == 4 else 58)
    body = (bytes([*icmp, 0, 0]) if is_icmp else wire.u16(*ports)) + bytes(8)
    body += wire.u16(0x5000 | flags) + bytes(chance.choice([16, 56, 216])) + MARK + wire.u16(number)
    if version == 4:
        header = wire.u16(0x4500 | dscp << 2 | 1, 20 + len(body), number,
                          forbids << 14 | more << 13 | offset, 64 << 8 | protocol, 0)
        header += wire.u32(source, destination)
        header = header[:10] + wire.u16(-wire.number(header) % 0xffff) + header[12:]
    else:
        following = protocol
        if offset or more or chance.random() < 0.1:
            body = bytes([following, 0]) + wire.u16(offset << 3 | more) + wire.u32(number) + body
            following = 44
        if chance.random() < 0.2:  # destination options, all padding
            body, following = bytes([following, 0, 1, 4, 0, 0, 0, 0]) + body, 60
        header = wire.u32(6 << 28 | dscp << 22 | 1 << 20 | label) + wire.u16(len(body))
        header += bytes([following, 64]) + source.to_bytes(16, "big")
        header += destination.to_bytes(16, "big")
    fields = {flow.DESTINATION: [destination], flow.SOURCE: [source], flow.PROTOCOL: [protocol],
              flow.LENGTH: [len(header + body)], flow.DSCP: [dscp], flow.FLOW_LABEL: [label],
              flow.FRAGMENT: [forbids | (2 | 8 * (not more) if offset else 4 * more)]}
    if not offset and protocol in (6, 17):
        fields |= {flow.PORT: ports, flow.SOURCE_PORT: ports[:1], flow.DESTINATION_PORT: ports[1:]}
    if not offset and protocol == 6:
        fields[flow.TCP_FLAGS] = [flags]
    if not offset and is_icmp:
        fields |= {flow.ICMP_TYPE: icmp[:1], flow.ICMP_CODE: icmp[1:]}
    return Packet(fields, header + body)


def hardware_address(host: Host) -> str:
    return str(json.loads(host.run("ip", "-j", "link", "show", "eth0"))[0]["address"])


def arrivals(sender: Host, router: Host, receiver: Host, version: int,
             packets: list[Packet]) -> set[int]:
    """Linux carries a packet over all these links before it returns from sending it."""
    ether_type = 0x0800 if version == 4 else 0x86dd
    gateway = bytes.fromhex(hardware_address(router).replace(":", ""))
    with sender.entered():
        sending = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    with receiver.entered():
        hearing = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ether_type))
    arrived = set()
    with sending, hearing:
        hearing.settimeout(PATIENCE)
        end = b"the end of this round"
        link = "eth0", ether_type, 0, 0
        own = bytes.fromhex(hardware_address(receiver).replace(":", ""))
        for start in range(0, len(packets), 50):
            for packet in packets[start:start + 50]:
                sending.sendto(packet.data, (*link, gateway))
            with router.entered(), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as last:
                last.sendto(packets[0].data[:-len(end)] + end, (*link, own))
            while True:
                data, (_, _, kind, *_) = hearing.recvfrom(2048)
                if data.endswith(end):
                    break
                if kind == socket.PACKET_HOST and data[-10:-2] == MARK:
                    arrived.add(wire.number(data[-2:]))
    return arrived


@pytest.mark.parametrize("version", [4, 6])
@pytest.mark.parametrize("make, count, turns", [(random_rule, 40, 12), (crowding_rule, 600, 3)])
def test_the_first_rule_that_matches_decides(
        network: Network, version: int, make: Callable[[int, random.Random], Rule], count: int,
        turns: int) -> None:
    if make is crowding_rule and int(Path("/proc/sys/net/core/wmem_max").read_text()) < 1 << 20:
        pytest.skip("in a user namespace, so long a chain needs a net.core.wmem_max of 1 MiB")
    kestrel = Kestrel(network)
    kestrel.more_config = "[flowspec]\ninstall = true"
    detector = FlowSpeaker(network, 64500).attach(kestrel, None)
    receiver = network.host()
    start_with(kestrel, detector)
    forward_packets(kestrel.host)
    kestrel.host.ip(f"route add {SPACES[version][0]} via {receiver.address(version)}",
                    f"route add {SPACES[version][1]} via {detector.host.address(version)}",
                    f"neighbor replace {receiver.address(version)} dev eth0 "
                    f"lladdr {hardware_address(receiver)}")
    chance = random.Random(version)
    width = 32 if version == 4 else 128
    rules: dict[bytes, Rule] = {}
    drops: Counter[bytes] = Counter()
    for turn in range(turns):
        earlier = set(rules)  # one that returned at once might keep its count, or might not
        for nlri in chance.sample(sorted(rules), len(rules) * 2 // 3):
            detector.unfilter(nlri, version)
            del rules[nlri], drops[nlri]
        for rule in (make(version, chance) for _ in range(count)):
            if rule.nlri not in rules and rule.nlri not in earlier:
                rules[rule.nlri] = rule
                detector.filter(rule.nlri, version, rule.action)
        detector.announce(f"192.0.2.{turn}/32")  # so that we know when it has read the rules
        wait_equal(lambda: len(kestrel.routes()), turn + 1)
        assert len(flow.installed(kestrel)) == len(rules)

        ordered = sorted(rules.values(),
                         key=functools.cmp_to_key(functools.partial(compare, width=width)))
        packets = [random_packet(version, number, chance) for number in range(500)]
        passing = set()
        for number, packet in enumerate(packets):
            first = next((rule for rule in ordered if matches(rule, packet, width)), None)
            if first and first.action == flow.DISCARD:
                drops[first.nlri] += 1
            else:
                passing.add(number)
        assert 0 < len(passing) < len(packets)
        assert arrivals(detector.host, kestrel.host, receiver, version, packets) == passing
        assert ([rule["packets"] for rule in kestrel.query("show", "filters")]
                == [drops[rule.nlri] for rule in ordered])
    assert "table inet kestrel" in kestrel.host.run("nft", "list", "ruleset")
