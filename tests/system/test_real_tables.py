"""Real feeds, replayed byte for byte into a daemon, against what bgpdump reads in them."""

import json
import struct
from pathlib import Path

import pytest

from harness import wire
from harness.control import dump_mrt
from harness.kestrel import Kestrel
from harness.network import Network
from harness.recordings import DumpedRoute, bgpdump, read_mrt
from harness.speaker import Speaker, start_with
from harness.waiting import difference, wait_equal

ORIGINS = ["IGP", "EGP", "INCOMPLETE"]
NAMED_COMMUNITIES = {"no-export": "65535:65281", "no-advertise": "65535:65282",
                     "local-AS": "65535:65283"}
BLACKHOLE = "65535:666"
LAST = "198.18.0.0/15"  # in no recording; sent last, to tell when the rest has been read
COLLECTOR = 4_200_000_000


def acceptable(table: dict[str, DumpedRoute], own_asn: int) -> dict[str, DumpedRoute]:
    """Without the paths that hold an AS_SET, AS 0 or our own AS."""
    return {prefix: route for prefix, route in table.items()
            if "{" not in route.path_text and not {0, own_asn} & set(route.path)}


def as_bgpdump_prints(path: list[int | list[int]]) -> str:
    return " ".join(str(part) if isinstance(part, int) else "{" + ",".join(map(str, part)) + "}"
                    for part in path)


def replay(kestrel: Kestrel, feeds: dict[Speaker, list[bytes]]) -> None:
    for speaker, updates in feeds.items():
        for start in range(0, len(updates), 500):
            speaker.send(b"".join(updates[start:start + 500]))
        speaker.announce(LAST)
    wait_equal(lambda: len(kestrel.query("show", "route", LAST)), len(feeds))
    for speaker in feeds:
        speaker.withdraw(LAST)
    wait_equal(lambda: kestrel.query("show", "route", LAST), [])
    kestrel.wait_settled()
    kestrel.assert_never_reset(*feeds)


def assert_same(found: object, expected: object) -> None:
    same = found == expected  # apart from the assertion, or pytest prints both tables
    assert same, difference(found, expected)


def communities_of(route: wire.Route) -> set[str]:
    return {":".join(map(str, parts))
            for kind, form in ((wire.COMMUNITIES, "!HH"), (wire.LARGE_COMMUNITIES, "!III"))
            for parts in struct.iter_unpack(form, route.value(kind) or b"")}


def assert_passed_on(customer: Speaker, installed: dict[str, DumpedRoute], own_asn: int) -> None:
    """The customer has every exportable route, with its path, origin and communities."""
    described = {}
    for route in set(installed.values()):
        names = f"{route.communities} {route.large_communities}".split()
        if route.path and not {*NAMED_COMMUNITIES, BLACKHOLE} & set(names):
            described[route] = (own_asn, *route.path), route.origin, set(names)
    expected = {prefix: described[route] for prefix, route in installed.items()
                if route in described and customer.asn not in described[route][0]}
    wait_equal(lambda: len(customer.session.routes), len(expected))
    distinct = {id(route): route for route in customer.session.routes.values()}
    seen = {key: (route.path, ORIGINS[route.attributes[wire.ORIGIN].value[0]],
                  communities_of(route)) for key, route in distinct.items()}
    assert_same({prefix: seen[id(route)] for prefix, route in customer.session.routes.items()},
                expected)


def test_the_whole_table_of_2015_gives_the_routes_that_bgpdump_reads(
        network: Network, routing_data: Path) -> None:
    file = routing_data / "mrt" / "updates.et-header.2015.gz"
    [(sender, updates)] = read_mrt(file).updates.items()
    dumped = bgpdump(file)[sender.address]
    expected = acceptable(dumped, sender.asn)
    kestrel = Kestrel(network, sender.asn)
    internal = Speaker(network, sender.asn, four_byte=sender.four_byte).attach(kestrel, None)
    customer = Speaker(network, COLLECTOR).attach(kestrel, "customer")
    start_with(kestrel, internal, customer)

    replay(kestrel, {internal: updates})

    installed = map(json.loads, kestrel.ctl("--json", "show", "routes").splitlines())
    assert_same({route["prefix"]: (tuple(route["as_path"]), route["next_hop"])
                 for route in installed},
                {prefix: (route.path, route.next_hop) for prefix, route in expected.items()})
    assert_same(bgpdump(dump_mrt(kestrel))[internal.address], expected)
    assert_same(bgpdump(dump_mrt(kestrel, "--received"))[internal.address], dumped)
    assert_passed_on(customer, expected, sender.asn)
    assert 577_000 < len(expected) < len(dumped)
    print(f"{len(dumped)} routes in the file, {len(expected)} installed, "
          f"{kestrel.memory_kib()} KiB, {kestrel.cpu_seconds():.2f} s of CPU")


@pytest.mark.parametrize("name", [
    "bview.20020722.2337.gz", "rib.20140523.0600_firstMB.bz2", "rrc01.updates.20100827.0840.gz",
    "rrc01.updates.20241001.0055.gz", "rrc23.updates.20220421.0200.gz",
    "sydney.updates.20220601.0415.bz2"])
def test_each_neighbor_of_a_collector_ends_with_the_routes_that_bgpdump_reads(
        network: Network, routing_data: Path, name: str) -> None:
    recording = read_mrt(routing_data / "mrt" / name)
    dumped = bgpdump(routing_data / "mrt" / name)
    kestrel = Kestrel(network, COLLECTOR)
    speakers = {sender: Speaker(network, sender.asn, four_byte=sender.four_byte)
                .attach(kestrel, "provider") for sender in recording.updates}
    customer = Speaker(network, COLLECTOR + 1).attach(kestrel, "customer")
    start_with(kestrel, customer, *speakers.values())

    replay(kestrel, {speakers[sender]: updates for sender, updates in recording.updates.items()})

    assert dumped.keys() <= {sender.address for sender in speakers}
    offers = {speaker.address: acceptable(dumped[sender.address], COLLECTOR)
              for sender, speaker in speakers.items()}
    for sender, speaker in speakers.items():
        assert_same({route["prefix"]: as_bgpdump_prints(route["as_path"])
                     for route in kestrel.query("show", "received", speaker.address)},
                    {prefix: route.path_text for prefix, route in dumped[sender.address].items()})
        assert kestrel.neighbor(speaker)["accepted"] == len(offers[speaker.address])
    installed = {route["prefix"]: offers[route["neighbor"]][route["prefix"]]
                 for route in kestrel.query("show", "routes")}
    assert_same(set(installed), {prefix for table in offers.values() for prefix in table})
    assert_passed_on(customer, installed, COLLECTOR)


def test_the_attribute_that_broke_routers_in_2010_is_passed_on_intact(
        network: Network, routing_data: Path) -> None:
    recording = read_mrt(routing_data / "mrt" / "rrc01.updates.20100827.0840.gz")
    prefix = "93.175.144.0/24"
    sender, message, sent = next(
        (sender, message, route.attributes[99])
        for sender, updates in recording.updates.items() for message in updates
        if len(message) > 3000
        and (route := wire.parse_update(message[19:], sender.four_byte).announced.get(prefix))
        and 99 in route.attributes)
    kestrel = Kestrel(network)
    provider = Speaker(network, sender.asn, four_byte=sender.four_byte).attach(kestrel, "provider")
    customer = Speaker(network, COLLECTOR).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)

    provider.send(message)

    assert customer.wait_route(prefix).attributes[99] == (sent.flags | wire.PARTIAL, sent.value)
