"""RPKI records end at their expiry time, also when there is no room for a new table."""

import json
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.stayrtr import StayRtr
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

KEPT, EXPIRING, EXPIRY = tables.prefix(0), tables.prefix(1), 10
MANY = 300_000


def records(prefix: str, first_other: int, others: int) -> list[tuple[str, int, int]]:
    return [(each, 24, 7)
            for each in [prefix, *map(tables.prefix, range(first_other, first_other + others))]]


def reject_both_at_the_limit(kestrel: Kestrel, feed: Speaker, source: str, count: int) -> None:
    feed.attach(kestrel, "provider", **{"import": "rpki"})
    kestrel.more_config = ("[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n"
                           f"[rpki]\n{source}")
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    wait_equal(lambda: sum(each["records"] for each in kestrel.query("show", "rpki")), count)
    feed.connect(kestrel)
    feed.announce(KEPT, EXPIRING)
    wait_equal(lambda: kestrel.neighbor(feed)["received"], 2)
    kestrel.leave_memory(0, before_margin=True)
    assert not kestrel.routes()


@pytest.mark.parametrize("others", [0, MANY], ids=["few-differ", "all-differ"])
def test_a_lost_caches_records_expire(network: Network, others: int) -> None:
    kept = StayRtr(network, records(KEPT, 2_000_000, MANY))
    lost = StayRtr(network, records(EXPIRING, 3_000_000, others))
    kept.start("-refresh", "600")
    lost.start("-refresh", "600", "-rtr.expire", str(EXPIRY))
    kestrel, feed = Kestrel(network), Speaker(network, 64501)
    reject_both_at_the_limit(kestrel, feed, f"caches = ['{kept.endpoint}', '{lost.endpoint}']",
                             MANY + others + 2)

    lost.kill()

    wait_equal(lambda: set(kestrel.routes()), {EXPIRING}, EXPIRY + 20)
    kestrel.assert_never_reset(feed)


def test_a_files_records_expire(network: Network) -> None:
    kestrel, feed = Kestrel(network), Speaker(network, 64501)
    roas = [{"prefix": prefix, "maxLength": length, "asn": asn}
            for prefix, length, asn in records(KEPT, 2_000_000, MANY)]
    roas.append({"prefix": EXPIRING, "maxLength": 24, "asn": 7, "expires": int(time.time()) + 30})
    kestrel.host.write("vrps.json", json.dumps({"roas": roas}))

    reject_both_at_the_limit(kestrel, feed, "file = 'vrps.json'", len(roas))

    wait_equal(lambda: set(kestrel.routes()), {EXPIRING})
    assert "not enough memory" in kestrel.log()
    kestrel.assert_never_reset(feed)


def test_the_other_aspas_outlast_an_expiry(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", **{"import": "aspa"})
    kestrel.more_config = ("[policy]\naspa = {if.aspa = 'invalid', then = 'reject'}\n"
                           "[rpki]\nfile = 'vrps.json'")
    aspas = [{"customer_asid": asn, "providers": [1]} for asn in range(100_000, 100_000 + MANY)]
    aspas[1]["expires"] = int(time.time()) + 30
    kestrel.host.write("vrps.json", json.dumps({"roas": [], "aspas": aspas}))
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    kestrel.wait_settled()
    customer.connect(kestrel)
    customer.announce(KEPT, path=[customer.asn, 100_000])
    customer.announce(EXPIRING, path=[customer.asn, 100_001])
    kestrel.leave_memory(0, before_margin=True)
    assert not kestrel.routes()

    wait_equal(lambda: EXPIRING in kestrel.routes(), True)
    assert KEPT not in kestrel.routes()
