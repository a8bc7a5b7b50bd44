"""What kestrelctl tells an operator: listings, explain, watch and wait."""

import itertools
import time

import pytest
from harness import tables, wire
from harness.control import RawClient, failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OWN, A, B, INSIDE_A = "192.0.2.0/24", "1.0.0.0/16", "2.0.0.0/16", "1.0.5.0/24"
V6 = "2a00:1::/32"


def border(network: Network) -> tuple[Kestrel, Speaker, Speaker, Speaker]:
    kestrel = Kestrel(network, originate=[OWN])
    shop = Speaker(network, 64501).attach(kestrel, "customer", name="shop", **{"import": "in"})
    friend = Speaker(network, 64502).attach(kestrel, "peer", name="friend")
    carrier = Speaker(network, 64503).attach(kestrel, "provider", name="carrier", export="out")
    kestrel.more_config = f"""
        [[policy.in]]
        name = "no more specifics"
        if.prefix = "{INSIDE_A}"
        then = "reject"
        [[policy.out]]
        name = "keep IPv6 at home"
        if.prefix = "{V6}"
        then = "reject"
        [[policy.out]]
        prepend = 1
    """
    start_with(kestrel, shop, friend, carrier)
    shop.announce(A, INSIDE_A, more={wire.COMMUNITIES: wire.u16(100, 7)})
    shop.announce(V6, path=[64501, 7], more={wire.LARGE_COMMUNITIES: wire.u32(1, 2, 3)})
    carrier.announce(A, B, path=[64503, 9, 7])
    wait_equal(lambda: [n["received"] for n in kestrel.query("show", "neighbors")], [3, 0, 2])
    kestrel.ctl("wait", "settled")
    return kestrel, shop, friend, carrier


def test_filters_narrow_a_listing(network: Network) -> None:
    kestrel, _, _, carrier = border(network)
    for options, expected in {
        "": {OWN, A, B, V6},
        "--family ipv6": {V6},
        "--within 0.0.0.0/6": {A, B},
        "--neighbor shop": {A, V6},
        f"--neighbor {carrier.address}:179": {B},
        "--origin-as 7": {B, V6},
        "--origin-as AS64500": {OWN},
        "--via-as 9": {B},
        "--community 100:*": {A},
        "--community 1:2:3": {V6},
        "--origin-as 7 --family ipv4": {B},
    }.items():
        assert set(kestrel.paths("routes", *options.split())) == expected, options
        table = kestrel.ctl("show", "routes", *options.split()).splitlines()
        assert {line.split()[0] for line in table[1:]} == expected


def test_received_and_advertised_are_what_crossed_the_wire(network: Network) -> None:
    kestrel, *speakers = border(network)
    received = kestrel.query("show", "received", "shop")
    assert {route["prefix"]: route["accepted"] for route in received} == \
        {A: True, INSIDE_A: False, V6: True}
    assert kestrel.paths("advertised", "carrier") == {OWN: (64500, 64500), A: (64500, 64500, 64501)}
    for speaker in speakers:
        advertised = kestrel.query("show", "advertised", speaker.address)
        wait_equal(speaker.routes, {r["prefix"]: tuple(r["as_path"]) for r in advertised})
        for route in advertised:
            assert route["next_hop"] == speaker.session.routes[route["prefix"]].next_hop


def test_status_tells_of_last_resorts_and_route_groups(network: Network) -> None:
    kestrel, *_ = border(network)
    assert kestrel.summary()["last_resort_withdrawals"] == 0
    assert kestrel.query("show", "neighbor", "shop")[0]["route_groups"] is False


def test_one_neighbor_is_shown_as_text(network: Network) -> None:
    kestrel, *_ = border(network)
    lines = [line.split() for line in kestrel.ctl("show", "neighbor", "shop").splitlines()]
    assert ["state", "established"] in lines and ["last", "suspect", "never"] in lines


def explained(kestrel: Kestrel, subject: str, kind: str) -> dict[tuple[str, str], str]:
    return {(line["prefix"], line["name"]): line["reason"]
            for line in kestrel.query("explain", subject) if line["kind"] == kind}


def test_explain_gives_the_rule_or_step_for_each_neighbor(network: Network) -> None:
    kestrel, *_ = border(network)
    assert explained(kestrel, A, "offer") == {(A, "shop"): "best: won on preference",
                                              (A, "carrier"): "lost on preference"}
    assert explained(kestrel, B, "export") == {
        (B, "shop"): "sent with path 64500 64503 9 7",
        (B, "friend"): "not sent: only our own and customers' routes go to peers and providers",
        (B, "carrier"): "not sent: the route came from this neighbor"}
    assert "keep IPv6 at home" in explained(kestrel, V6, "export")[V6, "carrier"]

    # An address leads to the rejected more specific route, and to the one that carries its traffic.
    offers = explained(kestrel, "1.0.5.9", "offer")
    assert set(offers) == {(INSIDE_A, "shop"), (A, "shop"), (A, "carrier")}
    lines = kestrel.write_config().read_text().splitlines()
    rule = 1 + [line.strip() for line in lines].index("[[policy.in]]")
    assert "no more specifics" in offers[INSIDE_A, "shop"]
    assert f"kestrel.toml:{rule}" in offers[INSIDE_A, "shop"]
    assert f"Traffic for 1.0.5.9 follows {A}" in kestrel.ctl("explain", "1.0.5.9")
    assert "No installed route covers 9.9.9.9" in kestrel.ctl("explain", "9.9.9.9")
    assert set(kestrel.paths("route", "1.0.5.9")) == {A}
    assert kestrel.query("show", "route", "9.0.0.0/8") == []


def test_watch_follows_routes_and_sessions(network: Network) -> None:
    kestrel, shop, friend, _ = border(network)
    events = RawClient.asking(kestrel, "watch", "--within", "0.0.0.0/1").records()
    assert next(events) == {"event": "watching"}

    def expect(**fields: object) -> None:
        event = next(events)
        assert {key: event.get(key) for key in fields} == fields

    friend.announce("200.0.0.0/8", "3.0.0.0/8")
    expect(event="route", prefix="3.0.0.0/8", as_path=[64502])
    friend.withdraw("3.0.0.0/8")
    expect(event="withdrawn", prefix="3.0.0.0/8")
    shop.send(wire.message(wire.NOTIFICATION, bytes([6, 2])))
    expect(event="down", name="shop", reason="received administrative shutdown (6/2)")
    expect(event="route", prefix=A, as_path=[64503, 9, 7])
    shop.connect(kestrel)
    expect(event="up", name="shop")


def test_a_slow_watcher_skips_to_the_latest_state(network: Network) -> None:
    kestrel, _, friend, _ = border(network)
    events = RawClient.asking(kestrel, "watch").records()
    next(events)
    count, rounds = 10_000, 20
    for version in range(1, rounds + 1):
        friend.send(tables.announcements(friend, range(5000, 5000 + count), version=version))
        wait_equal(lambda: kestrel.paths("route", tables.prefix(4999 + count)).popitem()[1][-1]
                   if kestrel.summary()["routes"] > count else 0, version)
    current: set[str] = set()
    for event in itertools.islice(events, 3 * count):
        if event["as_path"][-1] == rounds:
            current.add(event["prefix"])
        if len(current) == count:
            break
    assert len(current) == count


def test_a_stuck_watcher_cannot_keep_dead_prefixes_for_ever(network: Network) -> None:
    kestrel, _, friend, _ = border(network)
    stuck = RawClient.asking(kestrel, "watch")
    next(stuck.records())
    passing = range(1000, 2_500_000)
    friend.send(tables.announcements(friend, passing, per_set=900) + tables.withdrawals(passing))
    wait_equal(lambda: "a reader fell too far behind" in kestrel.log(), True)
    assert sum(map(len, stuck.output())) < 1 << 20
    assert stuck.ending == (b"E", "the watch fell too far behind, and missed changes")


def test_waiting_ends_with_the_condition_or_says_what_is_missing(network: Network) -> None:
    kestrel = Kestrel(network)
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    reader = Speaker(network, 64502).attach(kestrel, "customer", name="reader")
    reader.receive_buffer = 4096
    start_with(kestrel, feeder)
    assert "reader is not" in failure(kestrel, "wait", "established", "--timeout", "0.1")
    reader.reading.clear()
    reader.connect(kestrel)
    kestrel.ctl("wait", "established")

    feeder.send(tables.announcements(feeder, range(100_000)))
    wait_equal(lambda: kestrel.summary()["routes"], 100_000)
    assert "not settled" in failure(kestrel, "wait", "settled", "--timeout", "0.2")
    assert kestrel.neighbor(reader)["backlog"] > 0
    reader.reading.set()
    kestrel.ctl("wait", "settled")
    assert (kestrel.neighbor(reader)["backlog"], kestrel.neighbor(reader)["advertised"]) == \
        (0, 100_000)


def test_excepted_prefixes_do_not_count_as_tracked_changes(network: Network) -> None:
    kestrel, _, friend, _ = border(network)
    unseen = [tables.prefix(index) for index in range(1000, 51_000)]
    client = RawClient.asking(kestrel, "track", "changes", "--except", B, *unseen)
    assert not list(client.records()) and client.ending == (b"K", "")
    before = kestrel.summary()

    friend.announce(B, unseen[-1])
    wait_equal(lambda: kestrel.summary()["changes"], before["changes"] + 2)
    assert kestrel.summary()["last_change_ns"] > before["last_change_ns"]
    assert kestrel.summary()["last_tracked_change_ns"] == before["last_change_ns"]
    friend.announce("200.0.0.0/8")
    wait_equal(lambda: kestrel.summary()["last_tracked_change_ns"] > before["last_change_ns"], True)


def test_gaps_and_departures_are_tracked_once_asked_for(network: Network) -> None:
    kestrel, _, _, carrier = border(network)
    assert "before track changes" in failure(kestrel, "track", "gaps")
    kestrel.ctl("track", "changes")
    assert "must rise" in failure(kestrel, "track", "gaps", str(time.time_ns()), "1")
    assert "not a Unix time" in failure(kestrel, "track", "departures", "noon")
    routes = kestrel.summary()["routes"]

    carrier.withdraw(B)
    wait_equal(lambda: kestrel.summary()["routes"], routes - 1)
    lost = kestrel.summary()["last_change_ns"]
    carrier.announce(B)
    wait_equal(lambda: kestrel.summary()["routes"], routes)

    gap = pytest.approx((kestrel.summary()["last_change_ns"] - lost) / 1e9)
    assert kestrel.query("track", "gaps") == [{"prefix_seconds": gap, "longest_s": gap}]
    assert kestrel.query("track", "gaps") == [{"prefix_seconds": 0, "longest_s": 0}]
    [departure] = kestrel.query("track", "departures", str(lost))
    assert (departure["path"], departure["time_ns"]) == ([64503, 9], lost)
    assert not kestrel.query("track", "departures", str(lost + 1))
