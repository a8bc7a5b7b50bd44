"""Bug 863: while the first RPKI records are awaited, a route counts as in use if any neighbor's
accepted route had its prefix and origin."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
TRIGGER_AND_CONTROL = [pytest.param(True, id="trigger", marks=known_bug("bug 863")),
                       pytest.param(False, id="control")]


def settings(cache: ScriptedCache, test: str) -> str:
    return (f'[rpki]\ncaches = "{cache.endpoint}"\n'
            f'[[policy.check]]\nif.{test} = "invalid"\nthen = "reject"\n')


def answer_late_and_expect_no_route(cache: ScriptedCache, kestrel: Kestrel, at: Speaker) -> None:
    version = cache.next_query()
    time.sleep(1)
    cache.answer(version, [(PREFIX, 24, 7)], {7: [64503]})
    kestrel.wait_settled()
    wait_equal(at.routes, {})
    with symptom():
        assert not [prefix for update in at.session.updates for prefix in update.announced]


@pytest.mark.parametrize("moves", TRIGGER_AND_CONTROL)
def test_a_rule_moves_from_export_to_import(network: Network, moves: bool) -> None:
    cache = ScriptedCache(network)
    kestrel = Kestrel(network)
    kestrel.more_config = settings(cache, "rpki")
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    provider = Speaker(network, 64502).attach(kestrel, "provider", export="check")
    start_with(kestrel, customer, provider)
    customer.announce(PREFIX)
    wait_equal(lambda: set(kestrel.routes()), {PREFIX})
    kestrel.neighbors[0]["import"] = "check"
    if moves:
        del kestrel.neighbors[1]["export"]
    kestrel.reload()
    answer_late_and_expect_no_route(cache, kestrel, provider)


@pytest.mark.parametrize("is_known", TRIGGER_AND_CONTROL)
def test_a_leak_begins_after_aspa_is_turned_on(network: Network, is_known: bool) -> None:
    cache = ScriptedCache(network)
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    source = Speaker(network, 64503).attach(kestrel, "provider")
    start_with(kestrel, customer, provider, source)
    source.announce(PREFIX if is_known else "21.0.0.0/24", path=(64503, 7))
    wait_equal(lambda: len(kestrel.routes()), 1)
    kestrel.more_config = settings(cache, "aspa")
    kestrel.neighbors[0]["import"] = "check"
    kestrel.reload()
    customer.announce(PREFIX, path=(64501, 7))
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 1)
    answer_late_and_expect_no_route(cache, kestrel, provider)


def test_a_working_route_may_change_its_path_during_the_wait(network: Network) -> None:
    cache = ScriptedCache(network)
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, customer)
    customer.announce(PREFIX, path=(64501, 7))
    wait_equal(lambda: set(kestrel.routes()), {PREFIX})
    kestrel.more_config = settings(cache, "aspa")
    kestrel.neighbors[0]["import"] = "check"
    kestrel.reload()
    customer.announce(PREFIX, path=(64501, 8, 7))
    wait_equal(kestrel.routes, {PREFIX: (64501, 8, 7)}, 10)  # long before the wait ends
