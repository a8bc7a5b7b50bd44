"""`explain` and `--check` name the real cause, and suggest nothing that misleads (bug 1023)."""

import json

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

ROUTER = '[router]\nasn = 12654\nid = "10.0.0.1"\n'


def neighbor(relationship: str, more: str = "") -> str:
    return f'[[neighbor]]\naddress = "10.0.0.2"\nasn = 174\nrelationship = "{relationship}"\n{more}'


def complaints(network: Network, text: str) -> str:
    host = Kestrel(network).host
    text = text.replace("[router]\n", f'[router]\ncontrol = "{host.folder}/socket"\n')
    return host.attempt(KESTRELD, "--check", "--config", host.write("checked.toml", text)).stderr


def test_why_a_route_of_the_host_is_not_originated(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = (
        '[[originate]]\nprefixes = ["45.10.0.0/16"]\n[[originate]]\nfrom = ["static", "connected"]'
        '\npolicy = [{ unless.prefix = "185.1.0.0/16 le 32", then = "reject" }]\n')
    kestrel.host.ip("route add 185.1.0.0/24 via 10.0.0.99 proto static",
                    "route add 185.1.1.0/24 via 10.0.0.99 proto bird",
                    "route add 185.2.0.0/24 via 10.0.0.99",
                    "address add 185.3.0.1/24 dev eth0")
    kestrel.start()
    wait_equal(lambda: set(kestrel.routes()), {"185.1.0.0/24"})
    assert "Not originated" not in kestrel.ctl("explain", "185.1.0.0/24")
    for prefix, reason in (("185.1.1.0/24", 'protocol 12, but "static" takes only'),
                           ("185.2.0.0/24", "but the policy rejects it"),
                           ("185.3.0.0/24", "this subnet, but the policy rejects it"),
                           ("45.10.0.0/16", "Kestrel's own kernel routes do not count")):
        assert reason in kestrel.ctl("explain", prefix)


def test_the_roas_that_make_a_route_invalid(network: Network) -> None:
    kestrel = Kestrel(network)
    roas = [{"prefix": prefix, "maxLength": longest, "asn": asn} for prefix, longest, asn in (
        ("45.0.0.0/8", 8, 7), ("45.10.0.0/22", 22, 701), ("45.10.0.0/22", 24, 2999),
        ("45.10.0.0/25", 25, 701), ("45.9.0.0/16", 24, 701))]
    file = kestrel.host.write("roas.json", json.dumps({"roas": roas}))
    kestrel.more_config = (f'[rpki]\nfile = "{file}"\n'
                           '[[policy.in]]\nunless.rpki = "valid"\nthen = "reject"\n')
    strict = Speaker(network, 701).attach(kestrel, "customer", **{"import": "in"})
    lax = Speaker(network, 702).attach(kestrel, "customer")
    start_with(kestrel, strict, lax)
    strict.announce("45.10.0.0/24", "45.10.0.0/22", "46.0.0.0/24")
    lax.announce("45.9.0.0/24")
    wait_for(lambda: len(kestrel.query("show", "offers")) == 4 and len(kestrel.routes()) == 2,
             "the routes")

    assert kestrel.query("explain", "45.10.0.0/24")[0]["rpki"] == (
        "invalid from AS 701: the ROAs allow 45.0.0.0/8 up to /8 from AS 7, "
        "45.10.0.0/22 up to /22 from AS 701, 45.10.0.0/22 up to /24 from AS 2999")
    assert "RPKI not-found" in kestrel.ctl("explain", "46.0.0.0/24")
    assert "RPKI invalid from AS 702" in kestrel.ctl("explain", "45.9.0.0/24")
    assert "RPKI" not in kestrel.ctl("explain", "45.10.0.0/22")


@pytest.mark.parametrize("text, hint", [
    ("graceful_shutdown = true", "kestrelctl drain"),
    ("graceful_stopping = true", "the choices are"),
    (neighbor("peer", 'export = [{ add_extended_communities = "rt:1:2" }]'), "also take"),
    (neighbor("peer", 'export = [{ if.community = "rt:1:2", set_med = 1 }]'),
     "is an extended community"),
    (neighbor("peer", 'export = [{ set_communities = "1:2" }]'), '"remove_communities" and'),
    (neighbor("peer", 'import = [{ if.origin = "igp", then = "reject" }]'), "ORIGIN attribute"),
    (neighbor("feed", 'export = [{ then = "reject" }]'), "export rules that do nothing"),
    (neighbor("collector", 'import = [{ then = "accept" }]'), "import rules that do nothing")],
    ids=range(8))
def test_a_hint_leads_the_right_way(network: Network, text: str, hint: str) -> None:
    said = complaints(network, ROUTER + text)
    assert hint in said and "did you mean" not in said


@pytest.mark.parametrize("relationship", ["feed", "collector", "provider"])
def test_only_who_inherits_the_baseline_is_told_to_set_it(network: Network,
                                                          relationship: str) -> None:
    said = complaints(network, ROUTER + neighbor(relationship))
    assert "internet_baseline" in said if relationship == "provider" else said == ""


@pytest.mark.parametrize("exists", [True, False])
def test_a_draft_of_the_main_file_is_checked_in_its_place(network: Network, exists: bool) -> None:
    host = Kestrel(network).host
    main = host.write("main.toml", "broken") if exists else host.folder / "main.toml"
    host.write("list.txt", "45.10.0.0/22\n")
    (host.folder / "elsewhere").mkdir()
    for name, is_valid in (("list.txt", True), ("missing.txt", False)):
        draft = host.write("elsewhere/source", ROUTER + f'control = "{host.folder}/socket"\n'
                           + neighbor("customer", f'allow_prefixes_file = "{name}"'))
        result = host.attempt(KESTRELD, "--check", "--config", main, "--draft", main, draft)
        assert (result.returncode == 0) == is_valid, result.stderr
    assert "(draft) source:" in result.stderr and f"{host.folder}/missing.txt" in result.stderr
