"""ROAs from a validator's file."""

import json
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker, start_with
from harness.stayrtr import StayRtr
from harness.waiting import wait_equal, wait_for

A, B, C = "1.0.0.0/24", "2.0.0.0/24", "2a00:1::/32"
REJECT_INVALID = "[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n"
FILE = "[rpki]\nfile = 'vrps.json'\n"


def roa(prefix: str, asn: int = 9, **more: object) -> Record:
    return {"asn": asn, "prefix": prefix, "maxLength": 32, **more}


class Validator:
    def __init__(self, network: Network, config: str, *roas: Record) -> None:
        self.kestrel = Kestrel(network)
        provider = Speaker(network, 64501).attach(self.kestrel, "provider", **{"import": "rpki"})
        self.customer = Speaker(network, 64502).attach(self.kestrel, "customer")
        self.kestrel.more_config = config
        self.write(*roas)
        start_with(self.kestrel, provider, self.customer)
        for prefix in (A, B, C):
            provider.announce(prefix)
        wait_equal(lambda: self.kestrel.neighbor(provider)["received"], 3)

    def write(self, *roas: Record) -> None:
        self.file = self.kestrel.host.write("vrps.json", json.dumps({"roas": roas}))

    def wait_passing(self, *prefixes: str) -> None:
        wait_equal(lambda: set(self.customer.routes()), set(prefixes))

    def status(self) -> Record:
        return self.kestrel.query("show", "rpki")[0]


def test_routes_follow_the_file_without_a_reload(network: Network) -> None:
    validator = Validator(network, REJECT_INVALID + FILE, roa(A))
    validator.wait_passing(B, C)
    assert all(A not in update.announced for update in validator.customer.session.updates)
    validator.write(roa(B), roa(C))
    validator.wait_passing(A)
    assert f'kestrel_rpki_records{{server="{validator.file}"}} 2' in validator.kestrel.ctl(
        "show", "metrics")
    validator.write()
    validator.wait_passing(A, B, C)


def test_a_reload_has_not_settled_until_the_file_is_in_force(network: Network) -> None:
    validator = Validator(network, REJECT_INVALID + FILE)
    for invalid in (A, B, C):
        validator.write(roa(invalid))
        validator.kestrel.reload()
        validator.kestrel.wait_settled()
        assert set(validator.kestrel.routes()) == {A, B, C} - {invalid}


def test_a_bad_file_fails_a_reload_and_leaves_the_old_records(network: Network) -> None:
    validator = Validator(network, REJECT_INVALID + FILE, roa(A))
    kestrel = validator.kestrel
    validator.wait_passing(B, C)

    validator.write(roa("3.0.0.0/33"))
    for refusal in (kestrel.attempt("reload"),
                    kestrel.host.attempt(KESTRELD, "--check", "--config", kestrel.write_config())):
        assert refusal.returncode != 0 and 'vrps.json: ROA 1: "3.0.0.0/33"' in refusal.stderr
    wait_for(lambda: "ROA 1" in validator.status()["last_error"], "the error to show")
    assert f'kestrel_rpki_up{{server="{validator.file}"}} 0' in kestrel.ctl("show", "metrics")
    kestrel.wait_settled()
    assert set(kestrel.routes()) == {B, C}

    validator.write(roa(B))
    validator.wait_passing(A, C)
    assert validator.status()["last_error"] == ""


def test_a_bad_record_is_skipped_and_logged(network: Network) -> None:
    validator = Validator(network, REJECT_INVALID + FILE, roa(A), roa("3.0.0.0/33"))
    validator.wait_passing(B, C)
    wait_for(lambda: 'skipped ROA 2: "3.0.0.0/33"' in validator.kestrel.log(), "its name")
    validator.write(roa("4.0.0.0/33"), roa(B))
    validator.kestrel.reload()
    validator.wait_passing(A, C)
    wait_for(lambda: 'skipped ROA 1: "4.0.0.0/33"' in validator.kestrel.log(), "the next name")


def test_records_expire_even_if_the_file_is_gone(network: Network) -> None:
    validator = Validator(network, REJECT_INVALID + FILE, roa(A), roa(B, expires=1))
    validator.wait_passing(B, C)
    validator.write(roa(A, expires=int(time.time()) + 5), roa(C))
    validator.customer.wait_withdrawn(C)
    validator.file.unlink()
    validator.wait_passing(A, B)
    wait_for(lambda: "No such file" in validator.kestrel.log(), "the loss to be logged")


def test_a_file_is_pooled_with_caches_until_it_is_removed(network: Network) -> None:
    cache = StayRtr(network, [(A, 24, 9), (B, 24, 9)])
    cache.start()
    caches = f"caches = '{cache.endpoint}'"
    validator = Validator(network, REJECT_INVALID + FILE + caches, roa(B, 64501), roa(C))
    validator.wait_passing(B)
    assert all(A not in update.announced for update in validator.customer.session.updates)
    validator.kestrel.more_config = REJECT_INVALID + "[rpki]\n" + caches
    validator.kestrel.reload()
    validator.wait_passing(C)


def test_the_first_file_is_planned_and_applied_together_with_its_rules(network: Network) -> None:
    validator = Validator(network, "[policy]\nrpki = {then = 'accept'}", roa(A, 64501))
    kestrel = validator.kestrel
    validator.wait_passing(A, B, C)
    kestrel.more_config = "[policy]\nrpki = {unless.rpki = 'valid', then = 'reject'}\n" + FILE
    kestrel.write_config()
    assert {line["prefix"] for line in kestrel.query("plan") if "prefix" in line} == {B, C}

    kestrel.reload()
    kestrel.wait_settled()
    validator.wait_passing(A)
    assert all(A not in update.withdrawn for update in validator.customer.session.updates)


@pytest.mark.memory
@pytest.mark.parametrize("room_mib", [32, 48, 64, 256])
def test_a_reload_succeeds_only_if_the_records_fit(network: Network, room_mib: int) -> None:
    validator = Validator(network, REJECT_INVALID + FILE, roa(A))
    kestrel = validator.kestrel
    kestrel.wait_settled()
    kestrel.leave_memory(room_mib << 20)
    validator.write(*(roa(tables.prefix(index)) for index in range(250_000)))
    result = kestrel.attempt("reload")
    if result.returncode == 0:
        assert validator.status()["records"] == 250_000
    else:
        assert room_mib < 256 and "not enough memory" in result.stderr
