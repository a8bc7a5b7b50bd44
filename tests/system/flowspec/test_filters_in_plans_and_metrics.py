"""`plan` foretells which FlowSpec rules are used, and the metrics count them."""

import random
from collections import Counter
from collections.abc import Callable
from ipaddress import IPv4Network

import pytest

from harness import flowspec as flow
from harness.flowspec import FlowSpeaker, installed, states, towards
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal

LAST = "99.0.0.0/24"


@pytest.mark.parametrize("seed", [1, 2])
def test_a_plan_for_rules_comes_true(network: Network, seed: int) -> None:
    kestrel, chance = Kestrel(network), random.Random(seed)
    kinds = ["customer", "customer", "route-server", "provider"]
    speakers = [FlowSpeaker(network, 64501 + at).attach(kestrel, kind)
                for at, kind in enumerate(kinds)]
    start_with(kestrel, *speakers)
    pool = sorted({str(IPv4Network((11 << 24 | chance.getrandbits(16), length), strict=False))
                   for length in (16, 18, 20, 22, 24, 32) for _ in range(12)})
    for speaker, kind in zip(speakers, kinds):
        path = [speakers[0].asn] if kind == "route-server" else None
        for prefix in chance.sample(pool, 40):
            speaker.filter(towards(prefix), path=path)
        speaker.announce(*chance.sample(pool, 12), path=path)
        speaker.announce(LAST, path=path)
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], 13)
    kestrel.ctl("filter", "destination", pool[0], "discard")

    def in_use() -> dict[str, str]:
        kestrel.wait_settled()
        return {rule["match"]: rule["neighbor"] or "(our own)"
                for rule in kestrel.query("show", "filters") if "install is off" in rule["reason"]}

    seen: set[str] = set()

    def compare(act: Callable[[], object], *words: str) -> None:
        before = in_use()
        kestrel.write_config()
        plan = kestrel.query("plan", "--all", *words)
        act()
        after = in_use()
        lines = [line for line in plan if line["kind"] == "filter"]
        assert {line["match"]: (line["from"], line["to"]) for line in lines} == {
            match: (before.get(match), after.get(match))
            for match in before | after if before.get(match) != after.get(match)}
        counts = Counter(line["change"] for line in lines)
        totals = {change: counts[change] for change in ("gained", "lost", "moved")}
        assert [{change: line[change] for change in totals}
                for line in plan if line["kind"] == "filters"] == ([totals] if lines else [])
        seen.update(counts)

    compare(kestrel.reload)
    for _ in range(8):
        neighbor = chance.choice(kestrel.neighbors)
        neighbor["max_filters"] = chance.choice([10, 25, 40])
        neighbor["import"] = f"in{kestrel.neighbors.index(neighbor)}"
        kestrel.more_config = "".join(
            f'[[policy.in{at}]]\nif.prefix = "{chance.choice(pool[:20])} le 32"\nthen = "reject"\n'
            for at in range(len(speakers)))
        compare(kestrel.reload)
    compare(lambda: kestrel.ctl("disable", speakers[0].address), "--lose", speakers[0].address)
    del kestrel.neighbors[1]
    compare(kestrel.reload)
    assert seen == {"gained", "lost", "moved"}


def test_rules_in_a_plan_for_people_and_in_the_metrics(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[flowspec]\ninstall = true"
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer", name="shop", max_filters=50)
    transit = FlowSpeaker(network, 64502).attach(kestrel, "provider", name="transit")
    start_with(kestrel, shop, transit)
    shop.announce("11.0.0.0/24")
    shop.filter_all([f"11.0.0.{at}/32" for at in range(30)] + ["12.0.0.1/32"])
    redirect = bytes([0x80, 8, 0, 1, 0, 0, 0, 1])
    shop.filter(towards("11.0.0.128/25"), action=flow.DISCARD + redirect)
    kestrel.ctl("filter", "destination", "2a00::1", "discard")
    wait_equal(lambda: (len(states(kestrel)), len(installed(kestrel))), (33, 31))
    wait_equal(lambda: len(transit.rules()), 32)

    metrics = kestrel.ctl("show", "metrics")
    kestrel.host.run("promtool", "check", "metrics", stdin=metrics)
    of_shop = '{neighbor="shop",asn="64501",relationship="customer"}'
    assert {'kestrel_filters{family="ipv4"} 31', 'kestrel_filters{family="ipv6"} 1',
            "kestrel_kernel_filters 31", f"kestrel_neighbor_received_filters{of_shop} 32",
            f"kestrel_neighbor_valid_filters{of_shop} 31",
            f"kestrel_neighbor_filter_limit{of_shop} 50",
            f"kestrel_neighbor_advertised_filters{of_shop} 1"} <= set(metrics.splitlines())

    kestrel.neighbors[0]["flowspec"] = False
    del kestrel.neighbors[0]["max_filters"]
    kestrel.write_config()
    assert {"lost   filter destination 11.0.0.0/32: shop -> no rule",
            "... and 11 more; --all lists them.",
            "FlowSpec rules: 0 gained, 31 lost, 0 moved to another neighbor."} <= set(
                kestrel.ctl("plan").splitlines())
    kestrel.reload()
    kestrel.neighbors[0]["flowspec"] = True
    kestrel.write_config()
    assert "Not known: the FlowSpec rules of neighbors" in kestrel.ctl("plan")
