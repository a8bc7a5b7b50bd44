"""Limits for a family, descriptions, included files, the send hold time, a read-only socket."""

import json
import re
import stat
import time

import pytest

from harness import tables
from harness.control import failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL, REPOSITORY
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

V6 = [f"2001:db8:{number}::/48" for number in range(1, 5)]
MONITORING = REPOSITORY / "packaging" / "monitoring"


def test_each_family_has_its_own_limit(network: Network) -> None:
    kestrel = Kestrel(network)
    shop = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes_ipv4=100,
                                          max_prefixes_ipv6=2)
    start_with(kestrel, shop)
    shop.send(tables.announcements(shop, range(50)))
    shop.announce(V6[0], V6[1])
    shop.announce(V6[1], path=[64501, 7])
    shop.withdraw(V6[0])
    shop.announce(V6[2])
    wait_for(lambda: V6[2] in kestrel.routes(), "the last route")
    [shown] = kestrel.query("show", "neighbor", shop.address)
    assert (shown["received_ipv4"], shown["received_ipv6"]) == (50, 2)
    assert re.search(r"prefix_limit_used_ratio{.*} 1\n", kestrel.ctl("show", "metrics"))

    kestrel.neighbors[0]["max_prefixes_ipv4"] = 49
    kestrel.write_config()
    assert "its 50 prefixes exceed max_prefixes_ipv4" in kestrel.ctl("plan")

    shop.announce(V6[3])
    assert shop.wait_notification() == (6, 1)
    assert "more than 2 ipv6 prefixes" in kestrel.neighbor(shop)["last_error"]
    kestrel.neighbors[0].update(max_prefixes_ipv4=100, max_prefixes_ipv6=4)
    kestrel.reload()
    shop.connect(kestrel)
    shop.announce(*V6)
    wait_equal(lambda: set(kestrel.routes()), set(V6))


def test_a_description_is_shown_as_text_and_changes_without_a_reset(network: Network) -> None:
    kestrel = Kestrel(network)
    shop = Speaker(network, 64501).attach(kestrel, "customer", description="circuit 7")
    start_with(kestrel, shop)
    assert f"{shop.address} (circuit 7)" in kestrel.ctl("show", "neighbors")
    kestrel.neighbors[0]["description"] = 'a "new"\n\x1b[2J one'
    kestrel.reload()
    assert kestrel.neighbor(shop)["description"] == 'a "new"\n\x1b[2J one'
    assert "\x1b" not in kestrel.ctl("show", "neighbors")
    kestrel.assert_never_reset(shop)


def test_included_files_bring_neighbors_with_their_own_paths_and_lines(network: Network) -> None:
    kestrel = Kestrel(network, include="members/*.toml")
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    shop = Speaker(network, 64502)
    kestrel.more_config = '[group.members]\nrelationship = "customer"\npassive = true\n'
    (kestrel.host.folder / "members").mkdir()
    start_with(kestrel, carrier)

    kestrel.host.write("members/shop.txt", V6[0])
    kestrel.host.write("members/.shop.toml", "an editor's copy")
    kestrel.host.write("members/shop.toml", f"""[[neighbor]]
        address = "{shop.address}"
        asn = 64502
        group = "members"
        allow_prefixes_file = "shop.txt"
        [group.spare]""")
    assert [line.get("session") for line in kestrel.query("plan")] == ["added", None]
    kestrel.reload()
    shop.connect(kestrel)
    shop.announce(V6[0], V6[1])
    wait_equal(carrier.routes, {V6[0]: (64500, 64502)})
    assert "members/shop.toml:5" in kestrel.ctl("explain", V6[1])

    for text, complaint in (("[group.members]", "is already defined at"),
                            ("[router]\nasn = 7", "may define only"),
                            ("\n[[neighbor]]\nadress = 1", "bad.toml:3"),
                            ("neighbor = 3", "write each as"), ("group = 3", "bad.toml:1")):
        kestrel.host.write("members/bad.toml", text)
        assert complaint in failure(kestrel, "reload")
    for include, complaint in (("gone/*.toml", "cannot list"), ("gone.toml", "gone.toml")):
        kestrel.settings["include"] = include
        kestrel.write_config()
        assert complaint in failure(kestrel, "reload")
    kestrel.assert_never_reset(carrier, shop)


def test_a_stuck_reader_is_closed_also_if_the_kernel_has_all_its_bytes(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    stuck = Speaker(network, 64502).attach(kestrel, "customer", send_hold_time=10)
    stuck.receive_buffer = 4096
    stuck.reading.clear()
    start_with(kestrel, feed, stuck)
    started = time.monotonic()
    feed.send(tables.announcements(feed, range(500), per_set=1))
    wait_for(lambda: "send hold" in kestrel.neighbor(stuck)["last_error"], "the send hold timer")
    assert 9 < time.monotonic() - started < 59


def test_a_stuck_reader_is_closed_after_its_own_send_hold_time(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    stuck = Speaker(network, 64502).attach(kestrel, "customer", send_hold_time=10)
    stuck.receive_buffer = 8192
    stuck.reading.clear()
    start_with(kestrel, feed, stuck)
    started = time.monotonic()
    feed.send(tables.announcements(feed, range(100_000)))
    wait_for(lambda: "send hold" in kestrel.neighbor(stuck)["last_error"], "the send hold timer")
    assert 9 < time.monotonic() - started < 59  # the default is 60 s

    kestrel.neighbors[1]["send_hold_time"] = 9
    kestrel.write_config()
    assert "more than the hold time of 9 s" in failure(kestrel, "reload")
    kestrel.neighbors[1]["send_hold_time"] = 480
    kestrel.write_config()
    assert "changed: send_hold_time" in kestrel.ctl("plan")


def test_the_read_only_socket_changes_nothing_and_follows_reloads(network: Network) -> None:
    kestrel = Kestrel(network, originate=["192.0.2.0/24"], read_only_control="look")
    shop = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, shop)
    path = kestrel.host.folder / "look"
    assert stat.S_IMODE(path.stat().st_mode) == 0o666
    for words in (["show", "routes"], ["explain", "192.0.2.1"], ["history", "192.0.2.0/24"]):
        assert kestrel.host.run(KESTRELCTL, "--socket", path, *words)
    for command in ("reload", "plan", "track changes", "announce 10.0.0.0/8", "withdraw 10.0.0.0/8",
                    *(f"{verb} {shop.address}" for verb in
                      ("disable", "enable", "reset", "drain", "refresh"))):
        result = kestrel.host.attempt(KESTRELCTL, "--socket", path, *command.split())
        assert result.returncode != 0 and "read-only" in result.stderr
    kestrel.assert_never_reset(shop)

    for place, complaint in (("kestrel.toml", "is not a socket"), ("control", "must differ")):
        kestrel.settings["read_only_control"] = place
        kestrel.write_config()
        assert complaint in failure(kestrel, "reload")
        assert kestrel.host.run(KESTRELCTL, "--socket", path, "show", "summary")
    kestrel.settings["read_only_control"] = "peek"
    kestrel.reload()
    assert not path.exists()
    assert kestrel.host.run(KESTRELCTL, "--socket", path.with_name("peek"), "show", "summary")


def test_each_alert_fires_when_it_should(network: Network) -> None:
    network.host().run("promtool", "test", "rules", MONITORING / "alerts_test.yml")
    assert re.findall(r"alert: (\w+)", (MONITORING / "alerts.yml").read_text()) == re.findall(
        r"alertname: (\w+)", (MONITORING / "alerts_test.yml").read_text())


@pytest.mark.parametrize("name", ["alerts.yml", "dashboard.json"])
def test_alerts_and_panels_use_only_metrics_that_exist(network: Network, name: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = '[fib]\n[rpki]\ncaches = "127.0.0.1"\n[bmp]\ncollectors = "127.0.0.1:1"'
    kestrel.more_config += '\n[mrt]\nfolder = "."'
    kestrel.start()
    used = set(re.findall(r"kestrel_\w+", (MONITORING / name).read_text()))
    assert used and used <= set(re.findall(r"# TYPE (\w+)", kestrel.ctl("show", "metrics")))


def test_the_dashboard_asks_valid_queries(network: Network) -> None:
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    rules = [{"record": f"panel{panel['id']}", "expr": target["expr"].replace(
        "$__rate_interval", "1m").replace("$instance", ".*")}
        for panel in panels for target in panel["targets"]]
    host = network.host()
    path = host.write("rules.yml", json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    assert f"{len(panels)} rules found" in host.run("promtool", "check", "rules", path)
