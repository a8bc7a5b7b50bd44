"""Origin validation against StayRTR, and against a cache that misbehaves."""

import json
import signal

import pytest

from harness import wire
from harness.border import end_table
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.stayrtr import Roa, StayRtr
from harness.waiting import wait_equal, wait_for

ORIGIN = 7
VALID, WRONG_AS, TOO_LONG, UNKNOWN = "1.0.1.0/24", "2.0.0.0/16", "3.0.0.0/17", "4.0.0.0/8"
VALID_V6, WRONG_AS_V6 = "2a00:1::/48", "2a00:2::/32"
ALL = {VALID, WRONG_AS, TOO_LONG, UNKNOWN, VALID_V6, WRONG_AS_V6}
PLAIN, MARKED = (64500, 64501, ORIGIN), (64500, 64501, 64501, ORIGIN)
VALIDATED = {VALID: MARKED, VALID_V6: MARKED, UNKNOWN: PLAIN}
NOT_INVALID = set(VALIDATED)

RECORDS: list[Roa] = [("1.0.0.0/16", 24, ORIGIN), ("2.0.0.0/16", 16, 8), ("3.0.0.0/16", 16, ORIGIN),
                      ("2a00:1::/32", 48, ORIGIN), ("2a00:2::/32", 32, 0)]


class Validator:
    """A daemon that rejects its provider's invalid routes, and a customer who hears the rest."""

    def __init__(self, network: Network, *caches: StayRtr | ScriptedCache) -> None:
        self.kestrel = Kestrel(network)
        provider = Speaker(network, 64501).attach(self.kestrel, "provider", **{"import": "rpki"})
        self.customer = Speaker(network, 64502).attach(self.kestrel, "customer")
        self.use(*caches)
        start_with(self.kestrel, provider, self.customer)
        for prefix in ALL:
            provider.announce(prefix, path=[64501, ORIGIN])
        wait_equal(lambda: self.kestrel.neighbor(provider)["received"], len(ALL))

    def use(self, *caches: StayRtr | ScriptedCache) -> None:
        self.kestrel.more_config = f"""
            [rpki]
            caches = {json.dumps([cache.endpoint for cache in caches])}
            [[policy.rpki]]
            if.rpki = "invalid"
            then = "reject"
            [[policy.rpki]]
            if.rpki = "valid"
            prepend = 1"""

    def wait_passing(self, prefixes: set[str]) -> None:
        wait_equal(lambda: set(self.customer.routes()), prefixes)

    def ever_passed(self) -> set[str]:
        return {prefix for update in self.customer.session.updates for prefix in update.announced}

    def cache(self) -> Record:
        return self.kestrel.query("show", "rpki")[0]


@pytest.mark.parametrize("protocol", ["0", "1", "2"])
def test_routes_follow_the_records(network: Network, protocol: str) -> None:
    cache = StayRtr(network, RECORDS)
    validator = Validator(network, cache)

    cache.start("-protocol", protocol)
    wait_equal(validator.customer.routes, VALIDATED)
    assert (validator.cache()["state"], validator.cache()["records"]) == ("synchronized", 5)
    assert "policy.rpki" in validator.kestrel.query("show", "route", WRONG_AS)[0]["reason"]

    cache.publish([*RECORDS[1:], ("2.0.0.0/8", 16, ORIGIN), ("4.0.0.0/8", 8, 9)])
    wait_equal(validator.customer.routes, {VALID: PLAIN, VALID_V6: MARKED, WRONG_AS: MARKED})
    assert validator.kestrel.log().count("received 5 records") == 1
    assert "received 6 records" not in validator.kestrel.log()
    assert cache.endpoint in validator.kestrel.ctl("show", "rpki")


def test_no_invalid_route_goes_out_before_the_first_records(network: Network) -> None:
    cache = ScriptedCache(network)
    validator = Validator(network, cache)
    version = cache.next_query()
    explanation = validator.kestrel.ctl("explain", WRONG_AS)
    was_settled = validator.kestrel.summary()["settled"]

    cache.answer(version, RECORDS)

    wait_equal(validator.customer.routes, VALIDATED)
    assert validator.ever_passed() == NOT_INVALID
    assert "waits for the first RPKI records" in explanation and not was_settled


def test_an_export_rule_waits_too_but_only_with_routes_that_it_tests(network: Network) -> None:
    cache, kestrel = ScriptedCache(network), Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer", export="out")
    kestrel.more_config = f"""
        [rpki]
        caches = "{cache.endpoint}"
        [policy]
        out = {{if.rpki = "invalid", unless.prefix = "{TOO_LONG}", then = "reject"}}"""
    start_with(kestrel, provider, customer)
    provider.announce(VALID, WRONG_AS, TOO_LONG, path=[64501, ORIGIN])
    wait_equal(customer.routes, {TOO_LONG: PLAIN})

    cache.answer(cache.next_query(), RECORDS)

    wait_equal(customer.routes, {TOO_LONG: PLAIN, VALID: PLAIN})
    assert all(WRONG_AS not in update.announced for update in customer.session.updates)


def test_a_forwarding_router_draws_no_traffic_before_it_has_validated(network: Network) -> None:
    cache, kestrel = ScriptedCache(network), Kestrel(network, originate=[UNKNOWN])
    provider = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "rpki"})
    kestrel.more_config = (f"[fib]\n[rpki]\ncaches = '{cache.endpoint}'\n"
                           "[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}")
    start_with(kestrel, provider)
    provider.announce(VALID, path=[64501, ORIGIN])
    end_table(provider)
    for _ in range(3):  # a second passes before the last redial
        cache.next_query()
        assert not provider.routes()
        cache.connection.close()

    cache.answer(cache.next_query(), RECORDS)

    provider.wait_route(UNKNOWN)
    assert VALID in kernel_prefixes(kestrel.host)


def test_the_wait_for_the_first_records_has_an_end(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    validator = Validator(network, cache)
    validator.wait_passing(ALL)
    assert "no RPKI cache has sent records" in validator.kestrel.log()

    cache.start()
    wait_equal(validator.customer.routes, VALIDATED)


def test_a_cache_without_records_is_not_waited_for(network: Network) -> None:
    cache = ScriptedCache(network)
    validator = Validator(network, cache)
    cache.answer(cache.next_query(), [])
    wait_equal(lambda: set(validator.customer.routes()), ALL, patience=20)


def test_records_outlive_their_cache_and_its_restart(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    cache.start()
    validator = Validator(network, cache)
    wait_equal(validator.customer.routes, VALIDATED)

    cache.kill()
    wait_for(lambda: "refused" in validator.cache()["last_error"], "a redial to fail")
    validator.kestrel.reload()
    validator.kestrel.wait_settled()
    assert set(validator.kestrel.routes()) == NOT_INVALID
    assert validator.cache()["records"] == 5

    heard = len(validator.customer.session.updates)
    cache.publish(RECORDS[:-1])
    cache.start()
    validator.wait_passing(NOT_INVALID | {WRONG_AS_V6})
    assert len(validator.customer.session.updates) == heard + 1


def test_the_records_of_a_frozen_cache_expire(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    cache.start("-rtr.expire", "4")
    validator = Validator(network, cache)
    validator.wait_passing(NOT_INVALID)

    cache.process.send_signal(signal.SIGSTOP)
    validator.wait_passing(ALL)
    assert "expired" in validator.kestrel.log()
    cache.process.send_signal(signal.SIGCONT)
    validator.wait_passing(NOT_INVALID)


def test_caches_are_pooled_and_can_be_changed_by_a_reload(network: Network) -> None:
    first, second = StayRtr(network, RECORDS), StayRtr(network, [(WRONG_AS, 16, ORIGIN)])
    first.start()
    second.start()
    validator = Validator(network, first)
    validator.wait_passing(NOT_INVALID)

    validator.use(first, second)
    validator.kestrel.reload()
    validator.wait_passing(NOT_INVALID | {WRONG_AS})
    validator.use(second)
    validator.kestrel.reload()
    validator.wait_passing(ALL)


def test_an_impossible_record_is_named_and_the_rest_count(network: Network) -> None:
    cache = ScriptedCache(network)
    validator = Validator(network, cache)
    cache.answer(cache.next_query(), [*RECORDS[:2], ("4.0.0.0/8", 7, 9), *RECORDS[2:]])
    wait_equal(lambda: validator.cache()["records"], len(RECORDS))
    validator.wait_passing(NOT_INVALID)
    for text in (validator.cache()["last_error"], validator.kestrel.log()):
        assert "4.0.0.0/8 with maximum length 7 for AS 9" in text


def test_an_old_cache_that_just_closes_is_offered_version_0(network: Network) -> None:
    cache = ScriptedCache(network)
    validator = Validator(network, cache)
    for version in (2, 1):
        assert cache.next_query() == version
        cache.connection.close()
    assert cache.next_query() == 0
    cache.answer(0, RECORDS)
    wait_equal(lambda: validator.cache()["records"], len(RECORDS))


def test_an_old_stayrtrs_aspas_are_skipped_and_its_roas_count(network: Network) -> None:
    cache = StayRtr(network, [])
    aspas = [{"customer_asid": ORIGIN, "providers": [8, 9]}]
    cache.publish(RECORDS, provider_authorizations={"ipv4": aspas, "ipv6": aspas})
    cache.start()
    validator = Validator(network, cache)
    wait_equal(validator.customer.routes, VALIDATED)
    wait_equal(lambda: validator.cache()["version"], 2)
    assert validator.cache()["aspas"] == 0
    assert "an ASPA record in the layout of an old draft, and 1 more" in validator.kestrel.log()

    cache.publish(RECORDS[:-1])
    validator.wait_passing(NOT_INVALID | {WRONG_AS_V6})
    assert "received 4 records" not in validator.kestrel.log()


@pytest.mark.parametrize("relationship", ["customer", "route-server-client"])
def test_a_valid_route_of_an_allowed_origin_need_not_be_listed(
        network: Network, relationship: str) -> None:
    cache, kestrel = ScriptedCache(network), Kestrel(network)
    kestrel.host.write("list.txt", "5.0.0.0/24")
    member = Speaker(network, 64501).attach(
        kestrel, relationship, allow_prefixes_file="list.txt", allow_origins=ORIGIN,
        allow_rpki_valid=True, blackhole=True)
    kestrel.more_config = f"[rpki]\ncaches = '{cache.endpoint}'"
    start_with(kestrel, member)
    member.announce(WRONG_AS, path=[64501, 8])  # which is valid
    member.announce("1.0.1.1/32", path=[64501, ORIGIN],
                    more={wire.COMMUNITIES: wire.u16(65535, 666)})
    member.announce(VALID, TOO_LONG, UNKNOWN, "5.0.0.0/24", path=[64501, ORIGIN])
    wait_equal(lambda: set(kestrel.routes()), {"5.0.0.0/24"})

    cache.answer(cache.next_query(), RECORDS)
    wait_equal(lambda: set(kestrel.routes()), {"5.0.0.0/24", VALID})
    assert "not listed, nor RPKI-valid" in kestrel.ctl("explain", UNKNOWN)
    cache.connection.close()
    cache.answer(cache.next_query(), RECORDS[1:])
    wait_equal(lambda: set(kestrel.routes()), {"5.0.0.0/24"})


def test_a_dead_cache_shows_in_the_metrics_while_its_records_last(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    validator = Validator(network, cache)

    def up_and_records() -> list[str]:
        values = dict(line.rsplit(" ", 1)
                      for line in validator.kestrel.ctl("show", "metrics").splitlines())
        return [values.get(f'kestrel_rpki_{name}{{server="{cache.endpoint}"}}', "")
                for name in ("up", "records")]

    assert up_and_records() == ["0", "0"]
    cache.start()
    wait_equal(up_and_records, ["1", "5"])
    cache.kill()
    wait_equal(up_and_records, ["0", "5"])


def test_a_cache_may_be_known_by_name(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    cache.endpoint = "localhost"
    validator = Validator(network, cache)
    cache.host, cache.endpoint = validator.kestrel.host, "127.0.0.1:323"
    cache.publish(RECORDS)
    cache.start()
    wait_equal(lambda: validator.cache()["records"], len(RECORDS))
    assert validator.cache()["cache"] == "localhost:323"


def test_exchanging_the_only_cache_lets_no_invalid_route_in(network: Network) -> None:
    first, second = StayRtr(network, RECORDS), ScriptedCache(network)
    first.start()
    validator = Validator(network, first)
    wait_equal(lambda: validator.cache()["records"], len(RECORDS))
    validator.kestrel.wait_settled()
    changes = validator.kestrel.summary()["changes"]

    validator.use(second)
    validator.kestrel.reload()
    query = second.next_query()
    assert validator.kestrel.attempt("wait", "settled", "--timeout", "1").returncode != 0
    second.answer(query, RECORDS)
    wait_equal(lambda: [(cache["cache"], cache["records"])
                        for cache in validator.kestrel.query("show", "rpki")],
               [(second.endpoint, len(RECORDS))])
    validator.kestrel.wait_settled()
    assert validator.kestrel.summary()["changes"] == changes


def test_new_routes_wait_for_the_records_after_a_reload_turns_rpki_on(network: Network) -> None:
    kestrel, cache = Kestrel(network), ScriptedCache(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)
    provider.announce(VALID, path=[64501, ORIGIN])
    customer.wait_route(VALID)

    kestrel.neighbors[0]["import"] = kestrel.neighbors[1]["export"] = "rpki"
    kestrel.more_config = (f'[rpki]\ncaches = ["{cache.endpoint}"]\n'
                           '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"')
    kestrel.reload()
    for prefix in (WRONG_AS, UNKNOWN):
        provider.announce(prefix, path=[64501, ORIGIN])
    wait_equal(lambda: kestrel.neighbor(provider)["received"], 3)
    assert set(kestrel.routes()) == {VALID}

    cache.answer(cache.next_query(), RECORDS)
    wait_equal(lambda: set(customer.routes()), {VALID, UNKNOWN})
    assert not any(update.withdrawn for update in customer.session.updates)


def test_invalid_routes_pass_only_while_every_cache_is_away(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    validator = Validator(network, cache)
    wait_for(lambda: "no RPKI cache has sent records" in validator.kestrel.log(), "the wait to end")
    wait_equal(validator.customer.routes, dict.fromkeys(ALL, PLAIN))

    cache.start()

    wait_equal(validator.customer.routes, VALIDATED)
