"""AS_PATH verification, with ASPA records from a scripted cache and from a file."""

import json

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

A, B, C = "1.0.0.0/24", "2.0.0.0/24", "3.0.0.0/24"
NEIGHBOR = 64501
VERDICTS = ("valid", "invalid", "unknown")
# Up all the way; over a peering at the neighbor; through a valley; without a record; and without
# the neighbor's AS.
PATHS = [(NEIGHBOR, NEIGHBOR, 1, 1), (NEIGHBOR, 2), (NEIGHBOR, 2, 3), (NEIGHBOR, 5, 4), (9, 2)]


@pytest.mark.parametrize("relationship, expected", [
    ("customer", "valid invalid invalid unknown invalid"),
    ("peer", "valid invalid invalid unknown invalid"),
    ("route-server", "valid invalid invalid unknown valid"),
    ("route-server-client", "valid invalid invalid unknown"),  # the last reaches no rule
    ("provider", "valid valid invalid unknown invalid"),
    ("sibling", "valid valid invalid unknown invalid"),
    (None, "unknown unknown unknown unknown unknown")])
def test_the_relationship_gives_the_direction(
        network: Network, relationship: str | None, expected: str) -> None:
    kestrel = Kestrel(network)
    neighbor = Speaker(network, NEIGHBOR if relationship else kestrel.asn).attach(
        kestrel, relationship, **{"import": "aspa"})
    kestrel.host.write("vrps.json", json.dumps({"aspas": [
        {"customer_asid": customer, "providers": [provider]}
        for customer, provider in ((1, NEIGHBOR), (2, 9), (3, 0), (NEIGHBOR, 0))]}))
    kestrel.more_config = "[rpki]\nfile = 'vrps.json'\n"
    if relationship:
        kestrel.more_config += "[[policy.aspa]]\nprepend = 1\n"  # which must change no verdict
    for verdict in VERDICTS:
        kestrel.more_config += (
            f"[[policy.aspa]]\nname = '{verdict}'\nif.aspa = '{verdict}'\nthen = 'reject'\n")
    start_with(kestrel, neighbor)
    prefixes = {f"1.0.{number}.0/24": path for number, path in enumerate(PATHS)}
    for prefix, path in prefixes.items():
        neighbor.announce(prefix, path=path)
    wait_equal(lambda: kestrel.neighbor(neighbor)["received"], len(PATHS))
    kestrel.wait_settled()

    explanations = [kestrel.ctl("explain", prefix) for prefix in prefixes]
    assert [verdict for text in explanations for verdict in VERDICTS
            if f'rule "{verdict}"' in text] == expected.split()


def test_routes_wait_for_the_first_records_and_follow_each_change(network: Network) -> None:
    cache, kestrel = ScriptedCache(network), Kestrel(network)
    customer = Speaker(network, NEIGHBOR).attach(kestrel, "customer", **{"import": "aspa"})
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.more_config = f"""
        [rpki]
        caches = "{cache.endpoint}"
        [policy]
        aspa = {{if.aspa = "invalid", then = "reject"}}
        rpki = {{if.rpki = "invalid", then = "reject"}}"""
    start_with(kestrel, customer, provider)
    for prefix, transit in ((A, 8), (B, 9), (C, 10)):
        customer.announce(prefix, path=[NEIGHBOR, transit, 7])
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 3)
    assert "waits for the first RPKI records" in kestrel.ctl("explain", C)

    cache.answer(cache.next_query(), [], {7: [8, 9]})
    wait_equal(lambda: set(provider.routes()), {A, B})
    assert all(C not in update.announced for update in provider.session.updates)
    assert f'kestrel_rpki_aspas{{server="{cache.endpoint}"}} 1' in kestrel.ctl("show", "metrics")
    [offer] = kestrel.query("show", "route", C)
    assert offer["reason_code"] == "aspa_invalid"
    assert offer["reason"].endswith("): AS 7 does not list AS 10 as a provider")
    cache.change([], {7: [0, 8]})
    wait_equal(lambda: set(provider.routes()), {A})
    cache.change([], {7: []})
    wait_equal(lambda: set(provider.routes()), {A, B, C})
    cache.change([], {9: [0]})
    wait_equal(lambda: set(provider.routes()), {A, C})

    kestrel.neighbors[0]["import"] = "rpki"
    kestrel.write_config()
    assert kestrel.query("plan")[-1] == {"kind": "total", "gained": 1, "lost": 0, "moved": 0}
    kestrel.neighbors[0]["import"] = ["rpki", "aspa"]
    kestrel.reload()
    kestrel.wait_settled()
    cache.change([(C, 24, 1)], {9: [NEIGHBOR]})
    wait_equal(lambda: set(provider.routes()), {A, B})
    assert sum(A in update.announced for update in provider.session.updates) == 1
