"""Rules judge each route of a catalog by its own path, communities and next hop."""

import json

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = {f"11.{number // 256}.{number % 256}.0/24": number for number in range(2100)}


def test_rules_tell_entries_apart(network: Network) -> None:
    first, second = Kestrel(network, 64501), Kestrel(network, 64502)
    source = Speaker(network, 64503).attach(first, "customer")
    watcher = Speaker(network, 64502).attach(second, None)
    first.add_neighbor(second, "peer")
    second.add_neighbor(first, "peer", **{"import": "in"})
    second.more_config = """
        [rpki]
        file = "vrps.json"
        [policy]
        in = [{if.aspa = "invalid", then = "reject"},
              {if.all_communities = ["3:0", "5:0"], then = "reject"},
              {if.next_hop = "neighbor", add_med = 20, add_communities = "9:PEER"}]"""
    start_with(first, source)
    source.send(b"".join(
        source.announcement([prefix], [source.asn, 200 + n % 2, 100 + n % 7],
                            {wire.COMMUNITIES: wire.u16(3, n % 3, 5, n % 5)})
        for prefix, n in PREFIXES.items()))
    wait_equal(lambda: first.summary()["routes"], len(PREFIXES))

    for origin in (0, 1):
        second.host.write("vrps.json", json.dumps(
            {"aspas": [{"customer_asid": 100 + origin, "providers": [200]}]}))
        if origin == 0:
            start_with(second, watcher)
        wait_equal(lambda: set(watcher.routes()), {
            prefix for prefix, n in PREFIXES.items() if n % 15 and not (n % 7 == origin and n % 2)})
    assert second.query("show", "neighbor", first.address)[0]["updates_received"] < 210
    for route in watcher.session.routes.values():
        assert route.value(wire.MED) == wire.u32(20)
        assert wire.u16(9, first.asn) in (route.value(wire.COMMUNITIES) or b"")
