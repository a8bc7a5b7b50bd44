"""`kestrelctl upgrade` replaces the program, and no neighbor notices."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness import tables, wire
from harness.cable import Cable
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.paths import KESTRELCTL, KESTRELD
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

A, B, C, SIX = "192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24", "2001:db8:1::/48"
AGES = ("changed_ns", "unchanged_since_ns")
LASTING = ("state", "established_count", "received", "accepted", "advertised", "last_error")


def offers(kestrel: Kestrel) -> list[str]:
    return sorted(json.dumps({key: value for key, value in offer.items() if key not in AGES})
                  for offer in kestrel.query("show", "offers"))


def sessions(kestrel: Kestrel) -> list[Record]:
    return [{key: neighbor[key] for key in LASTING}
            for neighbor in kestrel.query("show", "neighbors")]


def test_the_new_program_has_the_process_the_sessions_and_the_routes(network: Network) -> None:
    kestrel = Upgradable(network, originate=[A], read_only_control="reading")
    kestrel.more_config = (f"[metrics]\nlisten = '{kestrel.address}:9179'\n"
                           f"[policy]\nsome = {{if.prefix = '{C}', then = 'reject'}}")
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    old = Speaker(network, 64502, four_byte=False).attach(kestrel, "customer", export="some")
    internal = Speaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, provider, old, internal)
    more = {wire.MED: wire.u32(7), wire.COMMUNITIES: wire.u32(1, 2), 200: b"unknown",
            wire.LARGE_COMMUNITIES: wire.u32(1, 2, 3), wire.AGGREGATOR: wire.u32(70_000, 1)}
    provider.announce(B, C, path=[64501, 70_000], more=more)
    provider.announce(SIX)
    provider.announce("10.1.0.0/16", path=[64501, 64500])
    provider.announce("10.2.0.0/16", more={wire.AS_PATH: bytes([wire.AS_SET, 1]) + wire.u32(9)})
    internal.announce(B, path=[1, 2, 3])
    wait_equal(lambda: len(offers(kestrel)), 7)
    wait_equal(lambda: set(old.routes()), {A, B, SIX})
    kestrel.wait_settled()

    def picture() -> object:
        summary = kestrel.summary()
        return offers(kestrel), sessions(kestrel), summary["changes"], summary["updates_sent"]
    before = picture()
    kestrel.program.unlink()
    shutil.copy(KESTRELD, kestrel.program)
    assert kestrel.ctl("upgrade").startswith("Upgraded.")
    kestrel.wait_settled()
    assert picture() == before
    process = Path(f"/proc/{kestrel.process.pid}")
    assert (process / "exe").readlink() == kestrel.program
    assert (process / "comm").read_text() == "kestreld\n"
    kestrel.host.run(KESTRELCTL, "--socket", kestrel.host.folder / "reading", "show", "summary")

    heard = len(old.session.updates)
    provider.withdraw(SIX)
    old.wait_withdrawn(SIX)
    assert len(old.session.updates) == heard + 1
    internal.disconnect()
    internal.connect(kestrel)
    internal.wait_route(A)


def test_as4_path_hides_no_as_0_from_the_new_program(network: Network) -> None:
    kestrel = Upgradable(network)
    old = Speaker(network, 64501, four_byte=False).attach(kestrel, "provider")
    start_with(kestrel, old)
    old.announce(A, path=[64501, 0], more={wire.AS4_PATH: wire.segments((70_000,))})
    wait_equal(lambda: kestrel.neighbor(old)["received"], 1)
    kestrel.upgrade()
    assert not kestrel.routes()


def test_upgrades_leak_no_descriptor_and_no_child(network: Network) -> None:
    kestrel = Upgradable(network)
    start_with(kestrel, Speaker(network, 64501).attach(kestrel, "peer", bfd=True))
    before = len(kestrel.descriptors())
    for _ in range(5):
        kestrel.upgrade()
    wait_for(lambda: len(kestrel.descriptors()) <= before, "the descriptors to be as few as before")
    pid = kestrel.process.pid
    assert kestrel.host.attempt("pgrep", "--parent", str(pid)).stdout == ""


def test_input_may_be_split_at_any_byte(network: Network) -> None:
    kestrel = Upgradable(network)
    customer = Speaker(network, 64501, hold_time=0).attach(kestrel, "customer", hold_time=0)
    kestrel.start()
    connection = customer.dial_until_greeted(kestrel)
    connection.send(customer.open_message() + wire.message(wire.KEEPALIVE))
    kestrel.wait_established(customer)
    for byte in customer.announcement([A]):
        connection.send(bytes([byte]))
        kestrel.upgrade()
    wait_equal(kestrel.routes, {A: (64501,)})
    kestrel.assert_never_reset(customer)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_neighbor_that_does_not_read_gets_each_change_once(network: Network,
                                                             is_rolled_back: bool) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    slow = Speaker(network, 64502).attach(kestrel, "customer")
    slow.receive_buffer = 4096
    start_with(kestrel, provider, slow)
    provider.announce(A, B)
    slow.wait_route(B)
    slow.reading.clear()
    count = 30_000
    provider.send(tables.announcements(provider, range(count), per_set=2))
    wait_equal(lambda: kestrel.summary()["routes"], count + 2)
    provider.announce(B, path=[64501, 9])
    provider.withdraw(A)
    wait_equal(lambda: kestrel.summary()["routes"], count + 1)
    assert kestrel.neighbor(slow)["advertised"] < count

    if is_rolled_back:
        kestrel.install_after("KESTREL_HANDOFF=\"${KESTREL_HANDOFF% *} 1\"")
        assert "failed to take over" in kestrel.refusal()
    else:
        kestrel.upgrade()
    slow.reading.set()
    wait_equal(slow.routes, {prefix: (64500, *path) for prefix, path in kestrel.routes().items()})
    assert sum(len(update.announced) for update in slow.session.updates) == count + 3
    assert [prefix for update in slow.session.updates for prefix in update.withdrawn] == [A]
    assert kestrel.neighbor(slow)["advertised"] == count + 1


def test_catalogs_keep_their_numbers(network: Network) -> None:
    origin, middle, edge = (Upgradable(network, 64500 + number) for number in range(3))
    prefixes = [tables.prefix(index) for index in range(6000)]
    origin.settings["originate"] = prefixes
    origin.add_neighbor(middle, "provider")
    middle.add_neighbor(origin, "customer")
    middle.add_neighbor(edge, "customer", export="most")
    middle.more_config = f"[policy]\nmost = {{if.prefix = '{prefixes[7]}', then = 'reject'}}"
    edge.add_neighbor(middle, "provider")
    for router in (origin, middle, edge):
        router.start()
    wait_equal(lambda: edge.summary()["routes"], 5999)

    def received() -> list[int]:
        return [middle.neighbor(origin)["updates_received"],
                edge.neighbor(middle)["updates_received"]]
    before = received()
    for router in (middle, origin, edge, middle):
        router.upgrade()
        router.wait_settled()
    assert received() == before

    def bytes_received() -> int:
        sockets = edge.host.run("ss", "--tcp", "--info", "state", "established")
        return int(sockets.split("bytes_received:")[1].split()[0])
    start = bytes_received()
    for kept in (prefixes[:1], prefixes):
        origin.settings["originate"] = kept
        origin.reload()
        wait_equal(lambda: set(edge.routes()), set(kept) - {prefixes[7]})
    assert bytes_received() - start < len(prefixes)
    middle.assert_never_reset(origin, edge)


def test_the_running_settings_stay_whatever_the_files_say(network: Network) -> None:
    kestrel = Upgradable(network, originate_file="own.txt", include=["parts/*.toml"])
    customer = Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="list.txt",
                                              export="tag")
    (kestrel.host.folder / "parts").mkdir()
    part = kestrel.host.write("parts/tag.toml", "[policy]\ntag = {add_communities = ['1:1']}\n")
    kestrel.host.write("own.txt", f"\ufeff{A}\r\n")
    kestrel.host.write("list.txt", B)
    start_with(kestrel, customer)
    customer.announce(B, C)
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 2)
    kestrel.host.write("own.txt", SIX)
    kestrel.reload()

    kestrel.host.write("own.txt", A)
    kestrel.host.write("list.txt", C)
    kestrel.host.write("kestrel.toml", "nonsense")
    part.rename(part.with_name("renamed.toml"))
    for _ in range(2):
        kestrel.upgrade()
        assert set(kestrel.routes()) == {SIX, B}
    kestrel.reload()
    wait_equal(lambda: set(kestrel.routes()), {A, C})
    kestrel.assert_never_reset(customer)


def test_prefix_lists_keep_their_ranges(network: Network) -> None:
    kestrel = Upgradable(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="list.txt")
    listed = kestrel.host.write("list.txt", f"{A}\n10.0.0.0/9 ge 16 le 20\n2001:db8::/32 le 48")
    start_with(kestrel, customer)
    listed.unlink()
    for _ in range(2):
        kestrel.upgrade()
    customer.announce(A, B, "10.0.0.0/15", "10.1.0.0/16", "10.1.0.0/21", "10.128.0.0/16")
    customer.announce(SIX, "2001:db8::/49")
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 8)
    assert set(kestrel.routes()) == {A, "10.1.0.0/16", SIX}


@pytest.mark.memory
def test_the_text_of_a_prefix_list_is_not_kept(network: Network) -> None:
    kestrel = Upgradable(network)
    Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="list.txt")
    size = kestrel.host.write("list.txt", f"{A} # {'remark ' * 150}\n" * 60_000).stat().st_size
    kestrel.start()
    pages = int(Path(f"/proc/{kestrel.process.pid}/statm").read_text().split()[1])
    assert pages * os.sysconf("SC_PAGE_SIZE") < size / 2


def test_the_operators_orders_stay(network: Network) -> None:
    kestrel = Upgradable(network)
    drained = Speaker(network, 64501).attach(kestrel, "provider")
    disabled = Speaker(network, 64502).attach(kestrel, "provider")
    greedy = Speaker(network, 64503).attach(kestrel, "peer", max_prefixes=1,
                                            max_prefixes_restart=900)
    start_with(kestrel, drained, disabled, greedy)
    greedy.announce(B, C)
    greedy.wait_notification()
    kestrel.ctl("announce", A, "64500:7", "1:2:3")
    kestrel.ctl("drain", drained.address, "--keep", "--wait", "0")
    kestrel.ctl("disable", disabled.address)
    kestrel.wait_settled()
    before = sessions(kestrel), offers(kestrel)
    kestrel.upgrade()
    assert (sessions(kestrel), offers(kestrel)) == before
    assert kestrel.neighbor(drained)["draining"]

    kestrel.ctl("announce", SIX, "--lease", "2")
    kestrel.upgrade()
    wait_for(lambda: "its lease ran out" in kestrel.log(), "the lease to end")
    wait_equal(lambda: set(drained.routes()), {A})
    kestrel.ctl("enable", disabled.address)
    disabled.connect(kestrel)


def test_a_route_server_still_knows_what_its_clients_hold(network: Network) -> None:
    kestrel = Upgradable(network)
    best, worse, watcher = (Speaker(network, asn).attach(kestrel, "route-server-client")
                            for asn in (64501, 64502, 64503))
    start_with(kestrel, best, worse, watcher)
    best.announce(A)
    watcher.wait_route(A)
    watcher.session.updates.clear()
    kestrel.upgrade()
    worse.announce(A, B)
    watcher.wait_route(B)
    kestrel.wait_settled()
    worse.announce(C)
    watcher.wait_route(C)
    assert sum(len(update.announced) for update in watcher.session.updates) == 2


def test_a_starting_router_first_fills_its_kernel(network: Network) -> None:
    kestrel = Upgradable(network, originate=[A])
    kestrel.more_config = "[fib]"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    client = kestrel.begin_upgrade()
    for count in range(1, 100):
        provider.announce(tables.prefix(count))
        wait_equal(lambda: kestrel.neighbor(provider)["received"], count)
    assert not provider.routes()
    assert b"Upgraded" in client.makefile("rb").read()
    provider.wait_route(A)


def test_a_running_drain_ends_first(network: Network) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    drain = kestrel.host.start(
        [KESTRELCTL, "--socket", kestrel.socket, "drain", provider.address, "--wait", "4"])
    wait_for(lambda: "draining" in kestrel.log(), "the drain to begin")
    kestrel.upgrade()
    assert (drain.wait(), kestrel.neighbor(provider)["state"]) == (0, "idle")


@pytest.mark.parametrize("seconds", [3, 3600], ids=["timer", "command"])
def test_an_unconfirmed_reload_is_still_rolled_back(network: Network, seconds: int) -> None:
    kestrel = Upgradable(network, originate=[A])
    disabled = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    kestrel.ctl("disable", disabled.address)
    kestrel.settings["originate"] = [B]
    kestrel.neighbors.clear()
    kestrel.reload("--confirm", str(seconds))
    kestrel.upgrade()
    if seconds == 3600:
        assert set(kestrel.routes()) == {B}
        kestrel.ctl("rollback")
    wait_equal(kestrel.routes, {A: ()})
    kestrel.upgrade()
    assert (kestrel.routes(), kestrel.neighbor(disabled)["state"]) == ({A: ()}, "idle")


def test_rpki_records_stay_though_the_cache_is_mute_and_the_file_is_bad(network: Network) -> None:
    kestrel, cache = Upgradable(network), ScriptedCache(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "rpki"})
    kestrel.more_config = ("[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n"
                           f"[rpki]\nfile = 'vrps.json'\ncaches = ['{cache.endpoint}']")
    kestrel.host.write("vrps.json",
                       json.dumps({"roas": [{"asn": 9, "prefix": A, "maxLength": 24}]}))
    start_with(kestrel, provider)
    cache.answer(cache.next_query(), [(B, 24, 9)])
    provider.announce(A, B, C)
    wait_equal(lambda: set(kestrel.routes()), {C})
    kestrel.host.write("vrps.json", "{")
    for _ in range(2):
        kestrel.upgrade()
        kestrel.wait_settled()
        assert set(kestrel.routes()) == {C}
        version = cache.next_query()
    cache.answer(version, [(C, 24, 9)])
    wait_equal(lambda: set(kestrel.routes()), {B})


def test_neighbors_that_were_found_stay(network: Network) -> None:
    kestrel, far = Upgradable(network), Kestrel(network, 64502, originate=[B])
    caller = Speaker(network, 64501)
    cable = Cable(1, kestrel.host, far.host)
    kestrel.neighbors = [{"range": "10.0.0.0/24", "asn": "external", "relationship": "customer"},
                         {"interface": cable.near.name, "asn": 64502, "relationship": "customer"}]
    far.neighbors = [{"interface": cable.far.name, "asn": 64500, "relationship": "provider"}]
    far.start()
    start_with(kestrel, caller)
    caller.wait_route(B)
    before = sessions(kestrel)
    kestrel.upgrade()
    assert sessions(kestrel) == before
    caller.announce(A)
    wait_equal(far.routes, {A: (64500, 64501), B: ()})


def test_the_log_of_updates_misses_and_repeats_nothing(network: Network) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    folder = kestrel.host.folder / "mrt"
    folder.mkdir()
    kestrel.more_config = "[mrt]\nfolder = 'mrt'"
    start_with(kestrel, provider)
    for prefix in (A, B, C):
        provider.announce(prefix)
        wait_for(lambda: prefix in kestrel.routes(), "the route")
        kestrel.upgrade()
    logged = b"".join(file.read_bytes() for file in folder.iterdir())
    assert [logged.count(provider.announcement([prefix])) for prefix in (A, B, C)] == [1, 1, 1]


def test_a_reload_that_is_asked_for_during_the_pause_is_not_lost(network: Network) -> None:
    kestrel = Upgradable(network)
    kestrel.start()
    kestrel.settings["originate"] = [A]
    kestrel.write_config()
    kestrel.install(f"""#!/usr/bin/python3
import os, sys
if "--rehearse" not in sys.argv:
    os.kill(os.getpid(), {signal.SIGHUP})
os.execv({os.fspath(KESTRELD)!r}, sys.argv)""")
    kestrel.upgrade()
    wait_equal(kestrel.routes, {A: ()})
