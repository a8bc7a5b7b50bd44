"""`doctor` names what is wrong, and says nothing of a healthy router."""

import json
import re

import pytest

from harness import tables, wire
from harness.firewall import BFD, dropping
from harness.flowspec import FlowSpeaker, installed, states, towards
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.paths import KESTRELCTL, SANITIZED
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

LONG = 3600  # a hold time that plays no part
PREFIX = "192.0.2.0/24"


def findings(kestrel: Kestrel) -> list[Record]:
    result = kestrel.attempt("--json", "doctor")
    found = [json.loads(line) for line in result.stdout.splitlines()]
    assert (result.returncode, result.stderr) == (1 if found else 0, "")
    assert all({"code", "neighbor", "prefix"} <= one.keys() and one["finding"] and one["advice"]
               for one in found)
    return found


def codes(kestrel: Kestrel) -> list[str]:
    return [found["code"] for found in findings(kestrel)]


def wait_finding(kestrel: Kestrel, code: str) -> Record:
    return wait_for(lambda: next((one for one in findings(kestrel) if one["code"] == code), None),
                    code)


def wait_until_down(kestrel: Kestrel, speaker: Speaker) -> None:
    wait_equal(lambda: kestrel.neighbor(speaker)["state"] == "established", False)


def test_a_healthy_router_has_no_finding_after_a_start_a_reload_or_an_upgrade(
        network: Network) -> None:
    kestrel = Upgradable(network, hold_time=LONG)
    kestrel.more_config = "[fib]"
    kestrel.host.run("sysctl", "net.ipv6.conf.all.forwarding=0")  # and it has no such routes
    other = Kestrel(network, 64501, hold_time=LONG, originate=[PREFIX])
    kestrel.add_neighbor(other, "customer", bfd=False)
    other.add_neighbor(kestrel, "provider", bfd=False)
    Speaker(network, 64502).attach(kestrel, "peer", enabled=False)
    other.start()
    kestrel.start()
    assert findings(kestrel) == []
    kestrel.neighbors[0]["hold_time"] = LONG - 1  # resets the session
    kestrel.reload()
    assert findings(kestrel) == []
    kestrel.upgrade()
    assert findings(kestrel) == []
    kestrel.ctl("disable", other.address)
    assert kestrel.ctl("doctor") == ""


def test_it_exits_with_2_if_it_could_not_ask(network: Network) -> None:
    kestrel = Kestrel(network)
    public = kestrel.host.folder / "public"
    kestrel.settings["read_only_control"] = str(public)
    assert kestrel.attempt("doctor").returncode == 2
    kestrel.start()
    assert kestrel.attempt("doctor", "--mistyped").returncode == 2
    assert kestrel.host.run(KESTRELCTL, "--socket", public, "doctor") == ""


def test_each_session_that_is_down_is_named_with_its_remedy(network: Network) -> None:
    kestrel = Kestrel(network)
    others = {name: Kestrel(network, 64501 + number) for number, name in enumerate(
        ["renumbered", "mistaken", "rekeyed", "superior", "absent"])}
    for name, other in others.items():
        kestrel.add_neighbor(other, "customer", name=name)
        other.add_neighbor(kestrel, "provider", passive=True)
    kestrel.neighbors[0]["asn"] = 64999
    others["mistaken"].neighbors[0]["asn"] = 64999
    kestrel.neighbors[2]["password"] = "hunter2"
    others["rekeyed"].neighbors[0]["password"] = "hunter3"
    others["superior"].neighbors[0]["relationship"] = "customer"
    kestrel.neighbors.append({"interface": "spw1", "asn": "external", "relationship": "customer"})
    for router in *list(others.values())[:-1], kestrel:
        router.start()

    remedies = {"renumbered": "another AS than `asn`", "mistaken": "expects another AS of us",
                "rekeyed": "the same `password`", "superior": "mirror", "absent": "Nothing listens"}
    wait_equal(lambda: {one["name"]: (one["code"], remedies.get(one["name"], "") in one["advice"])
                        for one in findings(kestrel)},
               {name: ("session_down", True) for name in remedies}
               | {"spw1": ("no_such_interface", True)})
    text = kestrel.attempt("doctor")
    assert text.returncode == 1 and "bad peer AS" in text.stdout and "hunter" not in text.stdout


@pytest.mark.parametrize("match, code, advice", [
    ("numgen inc mod 4 0", "lossy_link", "`drain`"),
    ("meta length gt 1496", "large_packets_lost", "`tcp_mss`")])
def test_a_link_that_drops_packets(network: Network, match: str, code: str, advice: str) -> None:
    kestrel, shop = Kestrel(network, hold_time=LONG), Kestrel(network, 64501, hold_time=LONG)
    bfd = {"bfd": True, "bfd_interval_ms": 100, "bfd_multiplier": 250}
    kestrel.add_neighbor(shop, "customer", name="shop", **bfd)
    shop.add_neighbor(kestrel, "provider", **bfd)
    kestrel.start()
    shop.start()
    wait_equal(lambda: kestrel.neighbor(shop)["loss"], 0)
    with dropping(shop.host, f"{BFD} {match}"):
        found = wait_finding(kestrel, code)
    assert found["neighbor"] == shop.address and "shop" in found["finding"]
    assert advice in found["advice"]


def test_large_packets_that_are_lost_on_the_way_to_another_make(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=LONG,
                      originate=[tables.prefix(index) for index in range(5000)])
    speaker = Speaker(network, 64501).attach(kestrel, "customer", bfd=False)
    kestrel.start()

    def has_timed_out_twice() -> bool:
        return bool(re.search(r"backoff:([2-9]|\d\d)", kestrel.host.run("ss", "--tcp", "--info")))

    with dropping(speaker.host, "meta length gt 1400"):
        for _ in range(2):
            assert "large_packets_lost" not in codes(kestrel)
            speaker.connect(kestrel)
            wait_for(has_timed_out_twice, "TCP to stall")
            speaker.send(wire.message(wire.NOTIFICATION, bytes([4, 0])))  # its hold timer
            wait_until_down(kestrel, speaker)
            speaker.disconnect()
        assert codes(kestrel) == ["session_down", "large_packets_lost"]


def test_a_link_that_is_cut_again_and_again(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=LONG)
    shop = Kestrel(network, 64501, hold_time=LONG)
    bfd = {"bfd_interval_ms": 100, "bfd_multiplier": 3}
    kestrel.add_neighbor(shop, "customer", **bfd)
    shop.add_neighbor(kestrel, "provider", **bfd)
    kestrel.start()
    shop.start()

    def cut_and_mend() -> bool:
        wait_equal(lambda: [kestrel.neighbor(shop)[key] for key in ("bfd", "suspect")],
                   ["up", False])
        with dropping(shop.host, ""), dropping(shop.host, "", hook="output"):
            wait_finding(kestrel, "suspect_link")
            return "flapping_link" in codes(kestrel)
    wait_for(cut_and_mend, "the link to count as flapping")


def test_a_session_that_keeps_failing_and_one_without_its_bfd(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer", bfd=True)
    start_with(kestrel, speaker)
    assert codes(kestrel) == ["bfd_down"]
    for _ in range(3):
        speaker.disconnect()
        wait_until_down(kestrel, speaker)
        speaker.connect(kestrel)
        kestrel.wait_established(speaker)
    found = findings(kestrel)
    assert [one["code"] for one in found] == ["flapping_session", "bfd_down"]
    assert "It hung up" in found[0]["advice"]


def test_a_prefix_limit_from_nine_tenths_on(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "peer", max_prefixes=100,
                                             max_prefixes_restart=LONG)
    start_with(kestrel, speaker)
    for count, expected in (89, []), (90, ["near_prefix_limit"]):
        speaker.send(tables.announcements(speaker, range(count)))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], count)
        assert codes(kestrel) == expected
    speaker.send(tables.announcements(speaker, range(101)))
    assert "raise its limit" in wait_finding(kestrel, "session_down")["advice"]


def test_a_neighbor_that_does_not_read(network: Network) -> None:
    kestrel = Kestrel(network)
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    reader = Speaker(network, 64502).attach(kestrel, "customer")
    reader.receive_buffer = 4096
    start_with(kestrel, feeder, reader)
    reader.reading.clear()
    feeder.send(tables.announcements(feeder, range(20_000)))
    assert wait_finding(kestrel, "slow_neighbor")["neighbor"] == reader.address
    reader.reading.set()
    wait_equal(lambda: codes(kestrel), [])


def test_a_kernel_that_does_not_forward_or_refuses_a_route(network: Network) -> None:
    kestrel = Kestrel(network, originate=["198.51.100.0/24"])
    kestrel.more_config = "[fib]"
    speaker = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, speaker)
    speaker.announce("203.0.113.0/24")
    kestrel.host.run("sysctl", "net.ipv4.ip_forward=0")
    assert "net.ipv4.ip_forward=1" in wait_finding(kestrel, "not_forwarding")["advice"]
    kestrel.settings["originate"] = ["198.51.100.1/32"]  # as an anycast server does
    kestrel.reload()
    assert codes(kestrel) == []

    kestrel.host.ip(f"route add {PREFIX} via 10.0.0.99 metric 35 protocol static")
    speaker.announce(PREFIX)
    wait_finding(kestrel, "kernel_refuses_routes")


@pytest.mark.parametrize("relationship", [None, "route-server-client", "feed"])
def test_a_reflector_a_route_server_or_a_collector_need_not_forward(
        network: Network, relationship: str | None) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]"
    kestrel.host.run("sysctl", "net.ipv4.ip_forward=0", "net.ipv6.conf.all.forwarding=0")
    speaker = Speaker(network, 64501 if relationship else kestrel.asn).attach(
        kestrel, relationship, **({} if relationship else {"reflector_client": True}))
    start_with(kestrel, speaker)
    assert codes(kestrel) == []


def test_servers_that_are_away(network: Network) -> None:
    kestrel = Kestrel(network)
    cache = ScriptedCache(network)
    kestrel.more_config = (f'[rpki]\ncaches = ["{cache.endpoint}"]\n'
                           f'[bmp]\ncollectors = ["{cache.host.ipv4}:5000"]')
    kestrel.start()
    version = cache.next_query()
    assert codes(kestrel) == ["no_rpki", "bmp_collector_down"]
    cache.answer(version, [(PREFIX, 24, 64501)])
    wait_equal(lambda: codes(kestrel), ["bmp_collector_down"])
    cache.listener.close()
    cache.connection.close()
    wait_finding(kestrel, "rpki_source_down")


def test_flowspec_rules_that_have_no_effect(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[flowspec]\ninstall = true"
    detector = FlowSpeaker(network, kestrel.asn).attach(kestrel, None, max_filters=2)
    start_with(kestrel, detector)
    rules = [towards(f"11.0.0.{host}/32") for host in range(3)]
    detector.filter(rules[0])
    wait_equal(lambda: len(installed(kestrel)), 1)
    assert codes(kestrel) == []

    redirect = bytes([0x80, 8]) + wire.u16(64500) + wire.u32(1)
    detector.filter(rules[1], action=redirect)
    assert "11.0.0.1/32" in wait_finding(kestrel, "filter_not_enforced")["finding"]
    detector.filter(rules[1])
    detector.filter(rules[2])
    wait_equal(lambda: codes(kestrel), ["too_many_filters"])
    detector.filter(rules[0] + b"\x0e\x81\0")  # an unknown component
    wait_equal(lambda: states(kestrel), {})
    assert codes(kestrel) == ["malformed_filter"]


def test_a_reload_that_failed(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    kestrel.more_config = "mistyped = 1"
    kestrel.write_config()
    assert kestrel.attempt("reload").returncode != 0
    assert codes(kestrel) == ["reload_failed"]
    kestrel.more_config = ""
    kestrel.reload()
    assert codes(kestrel) == []


@pytest.mark.skipif(SANITIZED, reason="the sanitizers reserve more memory than any limit")
def test_a_memory_limit_that_is_near(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    kestrel.leave_memory(32 << 20, before_margin=True)
    assert codes(kestrel) == []
    kestrel.leave_memory(-1 << 20, before_margin=True)
    assert codes(kestrel) == ["near_memory_limit"]


def test_a_dispute_wheel_is_named(network: Network) -> None:
    """Three providers each prefer the next one's route to their customer's own."""
    calm = "198.51.100.0/24"
    origin = Kestrel(network, 100, originate=[PREFIX, calm], hold_time=LONG)
    providers = [Kestrel(network, 101 + number, hold_time=LONG) for number in range(3)]
    for number, provider in enumerate(providers):
        origin.add_neighbor(provider, "provider", bfd=False)
        provider.add_neighbor(origin, "customer", bfd=False, **{"import": "humble"})
        provider.add_neighbor(providers[number - 1], "peer", bfd=False)
        provider.add_neighbor(providers[number - 2], "peer", bfd=False, export="nothing")
        provider.more_config = (f'[[policy.humble]]\nif.prefix = "{PREFIX}"\nset_preference = 150\n'
                                '[[policy.nothing]]\nthen = "reject"')
    for router in origin, *providers:
        router.start()
    assert wait_finding(providers[0], "oscillating_prefix")["prefix"] == PREFIX
    busiest = [line for line in providers[0].query("show", "churn") if "prefix" in line]
    assert [line["prefix"] for line in busiest] == [PREFIX, calm]
    assert busiest[0]["changes"] >= 8 > busiest[1]["changes"]
