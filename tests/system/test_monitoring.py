"""Metrics, MRT dumps and BMP, each read by the program that operators use."""

import json
import socket
import time
from collections.abc import Iterator

import pytest

from harness import tables, wire
from harness.control import dump_mrt, failure
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.metrics import fetch
from harness.network import Network
from harness.pmacct import BMP_PORT, Pmacct
from harness.recordings import bgpdump
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE, wait_equal, wait_for

OWN, A, B, LOOPED, V6 = "192.0.2.0/24", "1.0.0.0/16", "2.0.0.0/16", "3.0.0.0/16", "2a00:1::/32"


def two_neighbors(kestrel: Kestrel, network: Network) -> tuple[Speaker, Speaker]:
    kestrel.settings["originate"] = [OWN, "2001:db8::/32"]
    shop = Speaker(network, 4200000001).attach(kestrel, "customer", name="shop")
    carrier = Speaker(network, 64502).attach(kestrel, "provider", name="carrier")
    start_with(kestrel, shop, carrier)
    more = {wire.COMMUNITIES: wire.u16(100, 7), wire.LARGE_COMMUNITIES: wire.u32(1, 2, 3)}
    shop.announce(A, more=more)
    shop.announce(V6, more=more)
    carrier.announce(A, B, path=[64502, 7])
    carrier.announce(LOOPED, path=[64502, 64500])
    wait_equal(lambda: [n["received"] for n in kestrel.query("show", "neighbors")], [2, 3])
    return shop, carrier


def test_metrics_pass_promtool_and_follow_reloads(network: Network) -> None:
    kestrel = Kestrel(network)
    _, provider = two_neighbors(kestrel, network)
    with pytest.raises(ConnectionRefusedError):
        fetch(kestrel.host, 9179)
    kestrel.more_config = '[metrics]\nlisten = "127.0.0.1:9179"\n'
    kestrel.reload()
    with kestrel.host.entered():
        for _ in range(40):  # connections that never ask
            network.enter_context(socket.create_connection(("127.0.0.1", 9179)))
        network.enter_context(socket.create_server(("127.0.0.1", 9180)))

    status, text = fetch(kestrel.host, 9179)
    assert status == 200 and fetch(kestrel.host, 9179, "/")[0] == 404
    kestrel.host.run("promtool", "check", "metrics", stdin=text)
    carrier = '{neighbor="carrier",asn="64502",relationship="provider"}'
    assert {"kestrel_routes 5", "kestrel_last_reload_successful 1",
            "kestrel_last_resort_withdrawals_total 0", "kestrel_waves_total 0",
            f"kestrel_neighbor_up{carrier} 1", f"kestrel_neighbor_received_prefixes{carrier} 3",
            f"kestrel_neighbor_accepted_prefixes{carrier} 2",
            f"kestrel_neighbor_rejected_prefixes{carrier} 1",
            f"kestrel_neighbor_malformed_updates_total{carrier} 0",
            f'kestrel_neighbor_family_received_prefixes{carrier[:-1]},family="ipv4"}} 3',
            'kestrel_family_routes{family="ipv4"} 3',
            'kestrel_family_routes{family="ipv6"} 2'} <= set(text.splitlines())
    values = dict(line.split() for line in text.splitlines() if not line.startswith("#"))
    version = kestrel.ctl("--version").split()[-1]
    assert values[f'kestrel_build_info{{version="{version}"}}'] == "1"
    assert 2**19 < float(values["kestrel_memory_resident_bytes"]) < float(
        values["kestrel_memory_limit_bytes"])
    provider.announce(A, more={wire.ORIGIN: b"\7"})
    wait_for(lambda: f"kestrel_neighbor_malformed_updates_total{carrier} 1\n"
             in fetch(kestrel.host, 9179)[1], "a count of the malformed UPDATE")

    kestrel.more_config = '[metrics]\nlisten = "127.0.0.1:9180"\n'
    kestrel.write_config()
    assert "cannot serve metrics on 127.0.0.1:9180" in failure(kestrel, "reload")
    assert "kestrel_last_reload_successful 0" in fetch(kestrel.host, 9179)[1]
    kestrel.more_config = ""
    kestrel.reload()
    with pytest.raises(ConnectionRefusedError):
        fetch(kestrel.host, 9179)


def test_bgpdump_reads_table_dumps(network: Network) -> None:
    kestrel = Kestrel(network)
    shop, carrier = two_neighbors(kestrel, network)

    def prefixes(*options: str) -> dict[str, set[str]]:
        dumped = bgpdump(dump_mrt(kestrel, *options))
        return {sender: set(routes) for sender, routes in dumped.items()}

    own = {"0.0.0.0": {OWN, "2001:db8::/32"}}
    assert prefixes() == {**own, shop.address: {A, V6}, carrier.address: {A, B}}
    assert prefixes("--best") == {**own, shop.address: {A, V6}, carrier.address: {B}}
    assert prefixes("--received") == {shop.address: {A, V6}, carrier.address: {A, B, LOOPED}}
    routes = bgpdump(dump_mrt(kestrel))[shop.address]
    assert routes[A] == ("4200000001", "IGP", shop.host.ipv4, "100:7", "1:2:3")
    assert routes[V6] == ("4200000001", "IGP", shop.host.ipv6, "100:7", "1:2:3")


@pytest.mark.parametrize("after_policy", [False, True])
def test_pmacct_learns_the_table_and_its_changes(network: Network, after_policy: bool) -> None:
    kestrel, pmacct = Kestrel(network), Pmacct(network)
    kestrel.more_config = (f'[bmp]\ncollectors = ["{pmacct.host.ipv4}:{BMP_PORT}"]\n'
                           f"after_policy = {json.dumps(after_policy)}\n")
    shop, carrier = two_neighbors(kestrel, network)
    wait_equal(lambda: kestrel.query("show", "bmp")[0]["last_error"], "Connection refused")
    pmacct.start()
    expected = {(shop.address, A): "4200000001", (shop.address, V6): "4200000001",
                (carrier.address, A): "64502 7", (carrier.address, B): "64502 7"}
    if not after_policy:
        expected[carrier.address, LOOPED] = "64502 64500"
    wait_equal(pmacct.routes, expected)
    assert {(m["peer_ip"], m["peer_asn"], m["local_port"]) for m in pmacct.messages("peer_up")} \
        == {(shop.address, shop.asn, 179), (carrier.address, carrier.asn, 179)}
    metrics = kestrel.ctl("show", "metrics")
    assert f'kestrel_bmp_up{{server="{pmacct.host.ipv4}:{BMP_PORT}"}} 1' in metrics
    kestrel.host.run("promtool", "check", "metrics", stdin=metrics)
    assert {bool(m.get("is_post")) for m in pmacct.messages("route_monitor")} == {after_policy}

    kestrel.reload()
    shop.withdraw(V6)
    carrier.announce(B, path=[64502, 8])
    del expected[shop.address, V6]
    wait_equal(pmacct.routes, {**expected, (carrier.address, B): "64502 8"})

    def has_timed_change() -> bool:
        carrier.withdraw(B)  # again and again, since one that is sent late has no timestamp
        carrier.announce(B)
        return any(m["timestamp"] > "2000" for m in pmacct.messages("route_monitor"))
    wait_for(has_timed_change, "a timestamp")
    kestrel.ctl("disable", "shop")
    carrier.disconnect()
    wait_equal(lambda: {m["peer_ip"]: m["reason_type"] for m in pmacct.messages("peer_down")},
               {shop.address: 1, carrier.address: 4})
    carrier.connect(kestrel)
    wait_equal(lambda: len(pmacct.messages("peer_up")), 3)
    kestrel.stop()
    wait_for(lambda: pmacct.messages("term"), "the termination message")
    assert len(pmacct.messages("init")) == 1


def test_pmacct_reads_the_paths_of_a_two_byte_neighbor(network: Network) -> None:
    """It takes the width of AS numbers from the OPENs, and not from the message's A flag."""
    kestrel, pmacct = Kestrel(network), Pmacct(network)
    kestrel.more_config = f'[bmp]\ncollectors = ["{pmacct.host.ipv4}:{BMP_PORT}"]\n'
    old = Speaker(network, 64502, four_byte=False).attach(kestrel, "provider")
    pmacct.start()
    start_with(kestrel, old)
    old.announce(A, path=[64502, 7])
    old.announce(B, path=[64502, 23456], more={wire.AS4_PATH: wire.segments([70000])})
    wait_equal(pmacct.routes, {(old.address, A): "64502 7", (old.address, B): "64502 70000"})


def test_a_path_with_a_set_is_shown_as_it_arrived(network: Network) -> None:
    kestrel, pmacct = Kestrel(network), Pmacct(network)
    kestrel.more_config = f'[bmp]\ncollectors = ["{pmacct.host.ipv4}:{BMP_PORT}"]\n'
    new = Speaker(network, 64501).attach(kestrel, "provider", name="new")
    old = Speaker(network, 64502, four_byte=False).attach(kestrel, "provider", name="old")
    pmacct.start()
    start_with(kestrel, new, old)
    new.announce(A, more={
        wire.AS_PATH: wire.segments([64501, 0]) + wire.segments([7, 8], kind=wire.AS_SET)
        + wire.segments([9]), wire.AGGREGATOR: wire.u32(9, 1)})
    # The sets differ in size, yet each counts as one (RFC 6793 §4.2.3).
    old.announce(B, more={
        wire.AS_PATH: wire.segments([64502, 23456], False)
        + wire.segments([23456], False, wire.AS_SET),
        wire.AS4_PATH: wire.segments([70000]) + wire.segments([70001, 70002], kind=wire.AS_SET)})
    expected = {(new.address, A): "64501 0 {7,8} 9", (old.address, B): "64502 70000 {70001,70002}"}

    wait_equal(pmacct.routes, expected)
    kestrel.neighbors[0]["import"] = "mark"
    kestrel.more_config += "[[policy.mark]]\nset_med = 7\n"
    kestrel.reload()
    kestrel.wait_settled()
    dumped = bgpdump(dump_mrt(kestrel, "--received"))
    for (sender, prefix), path in expected.items():
        assert dumped[sender][prefix].path_text == path
        assert f" {path}  (rejected)" in kestrel.ctl("show", "received", sender)
        assert f" {path}\n" in kestrel.ctl("explain", prefix)
    assert kestrel.query("show", "received", "new")[0]["as_path"] == [64501, 0, [7, 8], 9]
    assert kestrel.routes() == {}


def monitored_updates(connection: socket.socket) -> Iterator[tuple[int, wire.Update]]:
    """Each with the seconds of its timestamp."""
    with connection.makefile("rb") as stream:
        while header := stream.read(6):
            body = stream.read(wire.number(header[1:5]) - 6)
            if header[5] == 0:
                yield wire.number(body[34:38]), wire.parse_update(body[42 + wire.HEADER_SIZE:])


def test_a_stuck_collector_delays_nothing_and_later_gets_the_latest_state(network: Network) -> None:
    kestrel, host = Kestrel(network), network.host()
    with host.entered():
        listener = network.enter_context(socket.create_server((host.ipv4, BMP_PORT)))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    listener.settimeout(PATIENCE)
    kestrel.more_config = f'[bmp]\ncollectors = ["{host.ipv4}:{BMP_PORT}"]\n'
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feeder)
    connection = network.enter_context(listener.accept()[0])
    connection.settimeout(PATIENCE)

    count, rounds = 40_000, 30
    for version in range(1, rounds + 1):
        feeder.send(tables.announcements(feeder, range(count), version=version))
    feeder.send(tables.withdrawals(range(0, count, 2)))
    wait_equal(lambda: kestrel.summary()["changes"], count * rounds + count // 2)
    kestrel.ctl("wait", "settled")

    time.sleep(1)  # after which it is no longer known when a change arrived
    expected = kestrel.routes()
    routes: dict[str, tuple[int, ...]] = {}
    told = 0
    for seconds, update in monitored_updates(connection):
        for prefix in update.withdrawn:
            routes.pop(prefix, None)
        routes.update({prefix: route.path for prefix, route in update.announced.items()})
        told += len(update.announced) + len(update.withdrawn)
        if len(routes) == len(expected) and routes == expected:
            break
    assert routes == expected and told < 3 * count
    assert seconds == 0
    kestrel.assert_never_reset(feeder)


def test_a_vanished_collector_is_noticed_while_a_change_is_on_its_way(network: Network) -> None:
    kestrel, host = Kestrel(network), network.host()
    with host.entered():
        network.enter_context(socket.create_server((host.ipv4, BMP_PORT)))
    kestrel.more_config = f'[bmp]\ncollectors = ["{host.ipv4}:{BMP_PORT}"]\n'
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feeder)

    def is_up() -> bool:
        return any(line.startswith("kestrel_bmp_up") and line.endswith(" 1")
                   for line in kestrel.ctl("show", "metrics").splitlines())

    wait_equal(is_up, True)
    with dropping(host, f"tcp dport {BMP_PORT}"):
        feeder.announce("11.0.0.0/24")
        wait_equal(is_up, False, patience=60)
