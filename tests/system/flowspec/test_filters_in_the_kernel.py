"""The life of the nftables table, and the commands that fill it."""

import socket
import time
from ipaddress import IPv4Network
from pathlib import Path

import pytest

from harness import flowspec as flow
from harness.control import failure
from harness.flowspec import FlowSpeaker, installed, states
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.packets import PORT, forward_packets, serve, who_answers
from harness.speaker import start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

INSTALL = "[flowspec]\ninstall = true"
TARGETS = {"11.0.0.7": 4, "2a00::7": 6}


def put_between(router: Host, attacker: Host, victim: Host) -> None:
    forward_packets(router)
    for target, version in TARGETS.items():
        serve(victim, target, "victim")
        attacker.ip(f"route add {target} via {router.address(version)}")
        router.ip(f"route add {target} via {victim.address(version)}")
        wait_for(lambda: who_answers(attacker, target), "the victim to answer")


def counts(kestrel: Kestrel) -> list[int]:
    return [rule["packets"] for rule in kestrel.query("show", "filters")]


def has_table(host: Host) -> bool:
    return "kestrel" in host.run("nft", "list", "tables")


def test_rules_outlast_upgrades_but_not_the_process(network: Network) -> None:
    kestrel = Upgradable(network, graceful_restart=True)
    kestrel.more_config = INSTALL
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer")
    transit = FlowSpeaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, shop, transit)
    put_between(kestrel.host, transit.host, shop.host)
    shop.announce("11.0.0.0/16")
    shop.filter_all(["11.0.0.0/20"])
    kestrel.ctl("filter", "destination", "2a00::7", "port", str(PORT), "discard", "--lease", "600")
    wait_equal(lambda: len(transit.rules()), 2)
    assert len(installed(kestrel)) == 2

    def attack(expected: int) -> None:
        assert not any(who_answers(transit.host, target) for target in TARGETS)
        assert counts(kestrel) == [expected] * 2

    attack(1)
    with kestrel.held_at("takeover"):
        assert not any(who_answers(transit.host, target) for target in TARGETS)
    wait_for(lambda: "upgraded" in kestrel.log(), "the upgrade to end")
    attack(3)
    kestrel.install_kestreld()
    kestrel.upgrade()
    attack(4)
    assert "lease_ends_ns" in kestrel.query("show", "filters")[1]
    assert "flags owner" in kestrel.host.run("nft", "list", "ruleset")
    shop.withdraw("11.0.0.0/16")
    wait_equal(lambda: len(transit.rules()), 1)
    assert transit.session.rule_messages == 3
    wait_for(lambda: who_answers(transit.host, "11.0.0.7"), "the attack to resume")
    kestrel.assert_never_reset(shop, transit)
    kestrel.kill()
    wait_equal(lambda: has_table(kestrel.host), False)


def test_commands_leases_and_reloads(network: Network) -> None:
    kestrel, attacker, victim = Kestrel(network), network.host(), network.host()
    kestrel.start()
    put_between(kestrel.host, attacker, victim)
    assert kestrel.query("show", "filters") == []
    match = ["destination", "11.0.0.7/32", "protocol", "udp"]
    assert "not enforced here" in kestrel.ctl("filter", *match, "discard")
    assert not has_table(kestrel.host)
    assert "nftnl" not in Path(f"/proc/{kestrel.process.pid}/maps").read_text()

    kestrel.more_config = INSTALL
    kestrel.host.run("nft", "add table inet kestrel")
    kestrel.write_config()
    assert "no other table of that name" in failure(kestrel, "reload")
    kestrel.host.run("nft", "delete table inet kestrel")
    kestrel.reload("--confirm", "600")
    assert installed(kestrel) == [" ".join(match)] and not who_answers(attacker, "11.0.0.7")
    kestrel.ctl("rollback")
    assert not has_table(kestrel.host)
    kestrel.reload()

    kestrel.ctl("filter", *match[2:], *match[:2], "rate", "10000")
    began = time.monotonic()
    with attacker.entered(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as flood:
        for _ in range(1000):
            flood.sendto(bytes(972), ("11.0.0.7", PORT))
    assert 10 <= 1000 - counts(kestrel)[0] <= 11 + 10 * (time.monotonic() - began)
    assert "FlowSpec" in kestrel.ctl("explain", "11.0.0.7")
    assert [kestrel.query("unfilter", *match)[0]["changed"] for _ in range(2)] == [True, False]
    assert "chain1" not in kestrel.host.run("nft", "list", "ruleset")
    kestrel.ctl("filter", *match, "discard", "--lease", "0.2")
    wait_equal(lambda: states(kestrel), {})
    assert "its lease ran out" in kestrel.log()

    for words, cause in {"destination 11.0.0.7": "must end with", "discard": "needs a destination",
                         "source 11.0.0.7 port 70000 discard": "up to 65535",
                         "source ::/0 rate fast": "a number of bytes"}.items():
        assert cause in failure(kestrel, "filter", *words.split())


def test_sources_of_many_lengths_cost_other_destinations_one_lookup(network: Network) -> None:
    kestrel, attacker, victim = Upgradable(network), network.host(), network.host()
    kestrel.more_config = INSTALL
    detector = FlowSpeaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, detector)
    put_between(kestrel.host, attacker, victim)
    for length in range(8, 33):
        source = IPv4Network((attacker.ipv4, length), strict=False)
        detector.filter(flow.towards("11.0.0.7/32") + flow.pattern(flow.SOURCE, str(source)))
    wait_equal(lambda: len(installed(kestrel)), 25)
    kestrel.upgrade()
    assert len(installed(kestrel)) == 25
    assert kestrel.host.run("nft", "list chain inet kestrel forward").count("@") == 1
    assert not who_answers(attacker, "11.0.0.7")
    assert counts(kestrel) == [1] + [0] * 24
    detector.disconnect()
    wait_equal(lambda: "ipv4" in kestrel.host.run("nft", "list", "ruleset"), False)


def test_no_rule_cuts_our_own_sessions(network: Network) -> None:
    kestrel, other = Kestrel(network), Kestrel(network, 64501)
    kestrel.more_config = INSTALL
    kestrel.add_neighbor(other, "peer", bfd=True)
    other.add_neighbor(kestrel, "peer", bfd=True)
    kestrel.start()
    kestrel.ctl("filter", "destination", "0.0.0.0/0", "discard")
    other.start()
    kestrel.wait_established(other)
    wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    assert counts(kestrel) == [0]


@pytest.mark.parametrize("version", [4, 6])
def test_ten_thousand_rules(network: Network, version: int) -> None:
    kestrel = Upgradable(network)
    kestrel.more_config = INSTALL
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer", max_filters=10_000)
    start_with(kestrel, shop)
    hosts = [f"11.0.{at // 256}.{at % 256}/32" if version == 4 else f"2a00::{at:x}/128"
             for at in range(10_000)]
    shop.filter_all(hosts, flow.component(flow.SOURCE_PORT, (flow.EQUAL, 123)))
    shop.announce("11.0.0.0/16" if version == 4 else "2a00::/32")
    wait_equal(lambda: len(installed(kestrel)), 10_000)
    kestrel.upgrade()
    assert len(installed(kestrel)) == 10_000
    shop.disconnect()
    wait_equal(lambda: states(kestrel), {})
    kestrel.wait_settled()
    assert "counter" not in kestrel.host.run("nft", "list", "ruleset")


def test_a_chain_too_long_for_a_user_namespace_holds_up_no_other(network: Network) -> None:
    count = int(Path("/proc/sys/net/core/wmem_max").read_text()) // 1000
    if count > 20_000:
        pytest.skip("net.core.wmem_max is too high to be reached soon")
    kestrel = Kestrel(network)
    kestrel.more_config = INSTALL
    detector = FlowSpeaker(network, 64500).attach(kestrel, None, max_filters=count + 1)
    start_with(kestrel, detector)
    detector.send(b"".join(
        detector.offer(flow.framed(flow.towards("2a00::7/128")
                                   + flow.component(flow.PORT, (flow.EQUAL, port))), 6)
        for port in range(count)))
    detector.filter(flow.towards("2a00::8/128"), 6)
    wait_for(lambda: "destination 2a00::8/128" in installed(kestrel), "the last rule")
    assert set(states(kestrel).values()) == {"installed", "the kernel refuses it: Message too long"}
    assert kestrel.summary()["settled"]
