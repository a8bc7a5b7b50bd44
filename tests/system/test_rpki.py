"""Origin validation against StayRTR."""

import json
import signal
import subprocess
from collections.abc import Iterable

import pytest

from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

ORIGIN = 7
VALID, WRONG_AS, TOO_LONG, UNKNOWN = "1.0.1.0/24", "2.0.0.0/16", "3.0.0.0/17", "4.0.0.0/8"
VALID_V6, WRONG_AS_V6 = "2a00:1::/48", "2a00:2::/32"
ALL = {VALID, WRONG_AS, TOO_LONG, UNKNOWN, VALID_V6, WRONG_AS_V6}
NOT_INVALID = {VALID, UNKNOWN, VALID_V6}

Roa = tuple[str, int, int]  # prefix, maximum length, AS
RECORDS: list[Roa] = [("1.0.0.0/16", 24, ORIGIN), ("2.0.0.0/16", 16, 8), ("3.0.0.0/16", 16, ORIGIN),
                      ("2a00:1::/32", 48, ORIGIN), ("2a00:2::/32", 32, 0)]


class StayRtr:
    process: subprocess.Popen[bytes]

    def __init__(self, network: Network, records: Iterable[Roa]) -> None:
        self.host = network.host()
        self.endpoint = f"{self.host.ipv4}:323"
        self.publish(records)

    def publish(self, records: Iterable[Roa]) -> None:
        roas = [{"prefix": prefix, "maxLength": longest, "asn": asn}
                for prefix, longest, asn in records]
        self.host.write("records.json", json.dumps({"roas": roas}))

    def start(self, *options: str) -> None:
        self.process = self.host.start(
            ["stayrtr", "-bind", self.endpoint, "-cache", "records.json", "-checktime=false",
             "-refresh", "1", "-metrics.addr", "", *options])

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Validator:
    """A daemon that rejects its provider's invalid routes, and a customer who hears the rest."""

    def __init__(self, network: Network, *caches: StayRtr) -> None:
        self.kestrel = Kestrel(network)
        provider = Speaker(network, 64501).attach(self.kestrel, "provider", **{"import": "rpki"})
        self.customer = Speaker(network, 64502).attach(self.kestrel, "customer")
        self.use(*caches)
        start_with(self.kestrel, provider, self.customer)
        for prefix in ALL:
            provider.announce(prefix, path=[64501, ORIGIN])

    def use(self, *caches: StayRtr) -> None:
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

    def cache(self) -> Record:
        return self.kestrel.query("show", "rpki")[0]


@pytest.mark.parametrize("protocol", ["0", "1", "2"])
def test_routes_follow_the_records(network: Network, protocol: str) -> None:
    cache = StayRtr(network, RECORDS)
    validator = Validator(network, cache)
    validator.wait_passing(ALL)

    cache.start("-protocol", protocol)
    plain, marked = (64500, 64501, ORIGIN), (64500, 64501, 64501, ORIGIN)
    wait_equal(validator.customer.routes, {VALID: marked, VALID_V6: marked, UNKNOWN: plain})
    assert (validator.cache()["state"], validator.cache()["records"]) == ("synchronized", 5)
    assert "policy.rpki" in validator.kestrel.query("show", "route", WRONG_AS)[0]["reason"]

    cache.publish([*RECORDS[1:], ("2.0.0.0/8", 16, ORIGIN), ("4.0.0.0/8", 8, 9)])
    wait_equal(validator.customer.routes, {VALID: plain, VALID_V6: marked, WRONG_AS: marked})
    assert validator.kestrel.log().count("received 5 records") == 1
    assert "received 6 records" not in validator.kestrel.log()
    assert cache.endpoint in validator.kestrel.ctl("show", "rpki")


def test_records_outlive_their_cache_and_its_restart(network: Network) -> None:
    cache = StayRtr(network, RECORDS)
    cache.start()
    validator = Validator(network, cache)
    validator.wait_passing(NOT_INVALID)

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
