"""docs/origination.md: routes that follow learned ones, and generated default routes."""

import re
import socket
import time

import pytest

from harness import add_path, wire
from harness.control import failure
from harness.graceful import GracefulSpeaker
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import REPOSITORY
from harness.peers.bird import Bird
from harness.speaker import Speaker, start_with
from harness.traffic import FLOWS, doors_taken, make_router
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

BLOCK, PART, UNUSED = "10.244.0.0/16", "10.244.1.0/24", "10.244.2.0/24"
STANDBY, DEFAULT = "192.0.2.0/24", "0.0.0.0/0"
DOUBT = "Not known: whether conditional routes come or go"


def example(containing: str) -> str:
    page = (REPOSITORY / "docs/origination.md").read_text()
    blocks = re.findall(r"```toml\n(.*?)```", page, re.S)
    return str(next(block for block in blocks if containing in block))


def wait_holds(router: Speaker | Bird, *prefixes: str) -> None:
    wait_equal(lambda: set(router.routes()), set(prefixes))


def test_bird_gets_the_aggregate_and_its_packets_reach_the_part(network: Network) -> None:
    kestrel, provider = Kestrel(network), Bird(network, 64501)
    provider.writes_kernel = True
    kestrel.more_config = example("hide_specifics") + "[fib]\n"
    kestrel.add_neighbor(provider, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    make_router(kestrel.host)
    kestrel.host.run("sysctl", "-qw", "net.ipv4.conf.all.send_redirects=0",
                     "net.ipv4.conf.eth0.send_redirects=0")
    make_router(customer.host, BLOCK)
    start_with(kestrel, customer)
    provider.start(kestrel)
    kestrel.wait_established(provider)
    assert "no learned route is in while_learned" in kestrel.ctl("explain", BLOCK)

    customer.announce(PART)
    wait_holds(provider, BLOCK)
    wait_equal(lambda: gateway_to(provider.host, "10.244.1.1"), kestrel.address)
    kestrel.wait_settled()
    doors = {"customer": (customer.host, "eth0")}
    wait_equal(lambda: doors_taken(provider.host, PART, doors), ({"customer"}, 0))
    assert doors_taken(provider.host, UNUSED, doors) == (set(), FLOWS)
    assert "hide_specifics" in kestrel.ctl("explain", PART)
    assert DOUBT not in kestrel.ctl("plan")
    del kestrel.neighbors[-1]
    kestrel.write_config()
    assert DOUBT in kestrel.ctl("plan")

    customer.disconnect()
    wait_holds(provider)
    wait_equal(lambda: kernel_prefixes(kestrel.host), set())


@pytest.mark.parametrize("has_add_path", [False, True])
def test_reloads_leave_no_gap_and_plan_foretells_them(network: Network, has_add_path: bool) -> None:
    kestrel = Upgradable(network)
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    peer = Speaker(network, 64501).attach(kestrel, "peer", add_path="send")
    if has_add_path:
        peer.capabilities += add_path.capability(add_path.RECEIVE)
        peer.afis_with_ids = (1, 2)

    def changes() -> list[tuple[str, str]]:
        return [(sign, prefix.split("#")[0]) for update in peer.session.updates
                for sign, prefixes in (("-", update.withdrawn), ("+", list(update.announced)))
                for prefix in prefixes]

    def reload_to(text: str, *expected: tuple[str, str]) -> None:
        before = changes()
        kestrel.more_config = text
        kestrel.write_config()
        (planned,) = (line for line in kestrel.query("plan") if line.get("name") == peer.address)
        assert (planned["advertised_gained"], planned["advertised_lost"]) == (1, 1)
        kestrel.reload()
        wait_equal(changes, before + list(expected))
        kestrel.wait_settled()

    start_with(kestrel, customer, peer)
    customer.announce(PART)
    wait_equal(changes, [("+", PART)])
    reload_to(example("hide_specifics"), ("+", BLOCK), ("-", PART))
    kestrel.upgrade()
    kestrel.wait_settled()
    reload_to("", ("+", PART), ("-", BLOCK))
    assert len(changes()) == 5
    kestrel.assert_never_reset(customer, peer)


def test_an_aggregate_stays_while_its_witness_restarts(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = example("hide_specifics")
    customer = GracefulSpeaker(network, 64502, kestrel, "customer")
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.send_table(PART)
    wait_holds(provider, BLOCK)
    customer.disconnect()
    customer.come_back(kestrel)
    kestrel.wait_established(customer)
    assert BLOCK in kestrel.routes() and not add_path.withdrawn_from(provider)
    customer.send_table()
    wait_holds(provider)


def test_a_standby_gives_way_also_with_the_baseline(network: Network) -> None:
    prefix = "45.10.0.0/24"
    kestrel = Kestrel(network, internet_baseline=True)
    kestrel.more_config = example("unless_learned").replace(STANDBY, prefix)
    primary = Speaker(network, 64502).attach(kestrel, "peer")
    colleague = Speaker(network, kestrel.asn).attach(kestrel, None)
    start_with(kestrel, primary, colleague)
    assert colleague.wait_route(prefix).value(wire.LOCAL_PREF) == wire.u32(0)
    primary.announce(prefix)
    wait_equal(colleague.routes, {prefix: (primary.asn,)})
    assert f"the learned route for {prefix} is in unless_learned" in kestrel.ctl("explain", prefix)


def test_a_standby_waits_for_the_first_tables(network: Network) -> None:
    """Nobody calls, so the wait runs out. The simulator has the stories in which someone does."""
    kestrel = Kestrel(network)
    kestrel.more_config = example("unless_learned")
    Speaker(network, 64502).attach(kestrel, "customer")
    before = time.monotonic()
    kestrel.start()
    wait_equal(kestrel.routes, {STANDBY: ()})
    assert time.monotonic() - before >= 4


def test_marks_do_not_cross_the_internet_baseline(network: Network) -> None:
    prefix, beacon = "45.10.0.0/24", "45.11.0.0/24"
    kestrel = Kestrel(network, internet_baseline=True)
    kestrel.more_config = f'[[originate]]\nprefixes = "{prefix}"\nwhile_learned = "{beacon}"\n'
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    colleague = Speaker(network, kestrel.asn).attach(kestrel, None)
    start_with(kestrel, provider, colleague)
    our_mark = wire.u32(4294967294) + wire.u32(kestrel.asn) + socket.inet_aton(kestrel.id)
    provider.announce(beacon, more={wire.LARGE_COMMUNITIES: our_mark})
    assert wire.LARGE_COMMUNITIES not in provider.wait_route(prefix).attributes
    assert our_mark in colleague.wait_route(prefix).attributes[wire.LARGE_COMMUNITIES].value
    assert wire.LARGE_COMMUNITIES not in colleague.wait_route(beacon).attributes


def test_only_a_generated_default_gives_its_community_a_meaning(network: Network) -> None:
    kestrel = Kestrel(network, originate=[f"{STANDBY} 64500:1:65535"])
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    colleague = Speaker(network, kestrel.asn).attach(kestrel, None, default_route=True)
    start_with(kestrel, customer, colleague)
    tag = wire.u32(64500) + wire.u32(1) + wire.u32(65535)
    assert customer.wait_route(STANDBY).value(wire.LARGE_COMMUNITIES) == tag
    assert colleague.wait_route(DEFAULT).value(wire.LARGE_COMMUNITIES) == tag


def test_an_inner_router_forwards_by_a_default_while_the_border_has_a_provider(
        network: Network) -> None:
    border, inner, bird = Kestrel(network), Kestrel(network), Bird(network, 64500)
    border.more_config = inner.more_config = "[fib]\n"
    for other in (inner, bird):
        border.add_neighbor(other, None, default_route="while-provider")
    inner.add_neighbor(border, None)
    provider = Speaker(network, 64501).attach(border, "provider")
    inner.start()
    start_with(border, provider)
    bird.start(border)
    provider.announce(STANDBY)
    wait_equal(lambda: gateway_to(inner.host, "9.9.9.9"), border.address)
    wait_holds(bird, STANDBY, DEFAULT)
    assert bird.attributes()[DEFAULT]["local_pref"] == "0"
    assert kernel_prefixes(border.host) == {STANDBY} and not provider.routes()
    assert DOUBT not in border.ctl("plan")
    border.neighbors[-1]["enabled"] = False
    border.write_config()
    assert DOUBT in border.ctl("plan")
    provider.disconnect()
    wait_equal(lambda: gateway_to(inner.host, "9.9.9.9"), None)
    wait_holds(bird)


def test_bad_settings_are_refused_with_their_line(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    table = f'[[originate]]\nprefixes = "{BLOCK}"\n'
    neighbor = '[[neighbor]]\naddress = "10.9.9.9"\nasn = 1\nrelationship = '
    for text, cause in [
            (table + f'while_learned = "{BLOCK}"', "can never hold"),
            (table + 'unless_learned = []', "is empty"),
            (table + 'unless_learned = "10.0.0.0/8 le 33"', "33"),
            (table + 'hide_specifics = "yes"', "true or false"),
            (table.replace(BLOCK, DEFAULT) + "hide_specifics = true", "never get our default"),
            ('[[originate]]\nfrom = "static"\nhide_specifics = true', 'only with "prefixes"'),
            (neighbor + '"peer"\ndefault_route = "while-provider"', "is only for a customer or"),
            (neighbor + '"customer"\ndefault_route = "yes"', '"while-provider"')]:
        kestrel.more_config = text
        last_line = len(kestrel.write_config().read_text().splitlines())
        refusal = failure(kestrel, "reload")
        assert cause in refusal and f":{last_line}:" in refusal, refusal
    kestrel.more_config = (table + 'while_learned = "0.0.0.0/0 le 24"\n') * 65
    kestrel.write_config()
    assert "more than 64 conditions" in failure(kestrel, "reload")
