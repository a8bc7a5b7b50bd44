"""`install` in [fib]: a route that its rules reject is announced, but is not in the kernel."""

import json

import pytest

from harness import wire
from harness.border import INSIDE, OTHER, PREFIX, PREFIX6, Border, withdrawn_from
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.waiting import wait_equal

TAGGED = {wire.COMMUNITIES: wire.u16(64501, 7)}


def rejecting(condition: str) -> str:
    return f'[fib]\ninstall = "few"\n[[policy.few]]\n{condition}\nthen = "reject"\n'


def test_the_kernel_follows_the_best_routes_attributes(network: Network) -> None:
    border = Border(network)
    border.kestrel.more_config = rejecting('if.community = "64501:7"')
    border.start()
    border.second.announce(PREFIX, OTHER)
    border.wait_gateway(INSIDE, border.second.address)
    border.first.announce(PREFIX, more=TAGGED)
    wait_equal(border.customer.routes, {PREFIX: (64500, 64501), OTHER: (64500, 64502)})
    wait_equal(lambda: kernel_prefixes(border.host), {OTHER})
    border.kestrel.wait_settled()
    summary = border.kestrel.summary()
    assert [summary[f"kernel_{each}"] for each in ("routes", "behind", "refused")] == [1, 0, 0]
    assert "Not in the kernel: install rejects it" in border.kestrel.ctl("explain", PREFIX)
    assert [["policy.few" in line["reason"] for line in border.kestrel.query("explain", prefix)
             if line["kind"] == "kernel"] for prefix in (PREFIX, OTHER)] == [[True], []]

    border.first.announce(PREFIX)
    border.wait_gateway(INSIDE, border.first.address)
    border.second.announce(PREFIX, more=TAGGED)
    border.first.disconnect()
    border.wait_gateway(INSIDE, None)
    border.second.announce("192.0.0.0/16")
    border.wait_gateway(INSIDE, border.second.address)
    assert "follows 192.0.0.0/16" in border.kestrel.ctl("explain", INSIDE)


def test_the_kernel_follows_rpki(network: Network) -> None:
    border = Border(network)
    border.kestrel.more_config = rejecting('if.rpki = "invalid"') + '[rpki]\nfile = "vrps.json"'

    def invalidate(prefix: str) -> None:
        border.host.write("vrps.json",
                          json.dumps({"roas": [{"prefix": prefix, "maxLength": 24, "asn": 1}]}))
    invalidate(PREFIX)
    border.start()
    border.first.announce(PREFIX, OTHER)
    wait_equal(lambda: kernel_prefixes(border.host), {OTHER})
    invalidate(OTHER)
    border.kestrel.reload()
    wait_equal(lambda: kernel_prefixes(border.host), {PREFIX})


def test_a_reload_is_planned_and_withdraws_nothing(network: Network) -> None:
    border = Border(network)
    kestrel, every = border.kestrel, {PREFIX, PREFIX6, OTHER}
    kestrel.settings["originate"] = [OTHER]
    border.start()
    border.first.announce(PREFIX)
    border.first.announce(PREFIX6)
    wait_equal(lambda: set(border.customer.routes()), every)
    for config, changes, expected in [
            (rejecting(f'if.prefix = ["{PREFIX}", "{OTHER}"]'), (0, 2), {PREFIX6}),
            (rejecting(f'if.prefix = "{PREFIX6}"'), (2, 1), {PREFIX, OTHER}),
            ("[fib]", (1, 0), every)]:
        kestrel.more_config = config
        kestrel.write_config()
        assert [(line["routes_added"], line["routes_removed"]) for line in kestrel.query("plan")
                if line["kind"] == "kernel"] == [changes]
        assert "The kernel would gain {} routes and lose {}".format(*changes) in kestrel.ctl("plan")
        kestrel.reload()
        wait_equal(lambda: kernel_prefixes(border.host), expected)
    kestrel.wait_settled()
    assert withdrawn_from(border.customer) == []


def test_routes_of_one_catalog_are_told_apart_by_their_communities(network: Network) -> None:
    many = [f"20.{index >> 8}.{index & 255}.0/24" for index in range(3000)]
    ours, origin = Kestrel(network), Kestrel(network, 64510)
    origin.settings["originate_file"] = str(origin.host.write("own.txt", "".join(
        f"{prefix} 64510:{index % 3}\n" for index, prefix in enumerate(many))))
    ours.add_neighbor(origin, "peer")
    origin.add_neighbor(ours, "peer")
    ours.more_config = rejecting('if.community = "64510:1-2"')
    ours.start()
    origin.start()
    wait_equal(lambda: len(ours.routes()), len(many))
    wait_equal(lambda: kernel_prefixes(ours.host), set(many[::3]))


@pytest.mark.parametrize("config, complaint", [
    ('[fib]\ninstall = "missing"', "missing"),
    (rejecting('if.community = "PEER:1"'), "only a neighbor's"),
    ('[fib]\ninstall = { set_next_hop = "10.0.0.9" }', "sets the next hop")])
def test_check_refuses(network: Network, config: str, complaint: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = config
    check = kestrel.host.attempt(KESTRELD, "--check", "--config", kestrel.write_config())
    assert check.returncode != 0 and complaint in check.stderr
