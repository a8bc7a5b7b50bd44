"""Bug 862: `wait established && confirm` confirmed a typo that had cut off a whole range."""

import pytest

from harness.kestrel import Kestrel, Record
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.upgrades import Upgradable
from harness.waiting import wait_equal


def after_editing_a_range(network: Network, edit: Record) -> tuple[Kestrel, Kestrel]:
    """The range had one session. Another range has never had a caller."""
    kestrel, customer = Upgradable(network), Kestrel(network, 64501)
    customer.add_neighbor(kestrel, "provider")
    entry = {"range": "10.0.0.0/24", "asn": 64501, "relationship": "customer"}
    kestrel.neighbors = [entry | {"range": "10.9.0.0/24"}, entry]
    kestrel.start()
    customer.start()
    customer.wait_established(kestrel)
    kestrel.ctl("wait", "established", customer.address)
    entry |= edit
    kestrel.reload("--confirm", "120")
    return kestrel, customer


def assert_range_is_awaited(kestrel: Kestrel) -> None:
    wait = kestrel.attempt("wait", "established", "--timeout", "2")
    assert wait.returncode != 0 and "has had no session since the reload" in wait.stderr


@pytest.mark.parametrize("edit", [{"asn": 64510}, {"range": "10.1.0.0/24"}, {"password": "typo"}],
                         ids=["asn", "range", "password"])
def test_a_typo_is_not_confirmed(network: Network, edit: Record) -> None:
    kestrel, _ = after_editing_a_range(network, edit)
    assert_range_is_awaited(kestrel)
    kestrel.ctl("rollback")
    kestrel.ctl("wait", "established")


@pytest.mark.parametrize("command, second_range", [
    ("reload", "10.1.0.0/24"), ("upgrade", "10.1.0.0/24"), ("reload", "10.2.0.0/24")])
def test_a_typo_is_awaited_until_it_is_mended(network: Network, command: str,
                                              second_range: str) -> None:
    kestrel, _ = after_editing_a_range(network, {"range": "10.1.0.0/24"})
    kestrel.ctl("confirm")
    kestrel.neighbors[1]["range"] = second_range
    kestrel.write_config()
    kestrel.ctl(command)
    assert_range_is_awaited(kestrel)
    kestrel.neighbors[1]["range"] = "10.0.0.0/24"
    kestrel.reload()
    kestrel.ctl("wait", "established")
    assert kestrel.summary()["established"] == 1


def test_a_range_that_is_given_up_is_not_awaited(network: Network) -> None:
    kestrel, _ = after_editing_a_range(network, {"range": "10.1.0.0/24"})
    kestrel.ctl("confirm")
    del kestrel.neighbors[1]
    kestrel.reload()
    kestrel.ctl("wait", "established")


@pytest.mark.parametrize("edit", [{"enabled": False}, {"range": "10.0.0.0/16"}, {}],
                         ids=["disabled", "wider", "same"])
def test_a_sound_edit_is_confirmed(network: Network, edit: Record) -> None:
    kestrel, _ = after_editing_a_range(network, edit)
    kestrel.ctl("wait", "established")


def test_the_wait_ends_when_the_caller_has_its_new_as(network: Network) -> None:
    kestrel, customer = after_editing_a_range(network, {"asn": 64510})
    customer.stop()
    customer.settings["asn"] = 64510
    customer.start()
    kestrel.ctl("wait", "established")
    assert kestrel.summary()["established"] == 1


@pytest.mark.parametrize("place", [{"address": "10.0.0.2"}, {"range": "10.0.0.0/25"}],
                         ids=["address", "narrower"])
def test_the_wait_ends_when_the_caller_has_another_entry(network: Network, place: Record) -> None:
    kestrel, _ = after_editing_a_range(network, {"asn": 64510})
    kestrel.ctl("confirm")
    kestrel.neighbors.append({"asn": 64501, "relationship": "customer", **place})
    kestrel.reload()
    kestrel.ctl("wait", "established")
    assert kestrel.summary()["established"] == 1


def test_the_wait_ends_when_the_caller_is_disabled(network: Network) -> None:
    kestrel, customer = after_editing_a_range(network, {"password": "typo"})
    kestrel.ctl("disable", customer.address)
    kestrel.ctl("wait", "established")


def with_two_ranges(network: Network) -> tuple[Kestrel, Kestrel]:
    """Each has a session. Returns the second one's caller too."""
    kestrel = Kestrel(network)
    leaver, customer = (Kestrel(network, 64501) for _ in range(2))
    for each in leaver, customer:
        each.add_neighbor(kestrel, "provider")
        kestrel.neighbors.append({"range": f"{each.address}/32", "asn": 64501,
                                  "relationship": "customer"})
    for each in kestrel, leaver, customer:
        each.start()
    wait_equal(lambda: kestrel.summary()["established"], 2)
    return kestrel, customer


def test_a_retired_range_keeps_no_other_awaited(network: Network) -> None:
    kestrel, customer = with_two_ranges(network)
    kestrel.neighbors = [kestrel.neighbors[1] | {"password": "typo"}]
    kestrel.reload()
    assert_range_is_awaited(kestrel)
    kestrel.ctl("disable", customer.address)
    kestrel.ctl("wait", "established")


@known_race("bug 902")
def test_nor_does_one_that_a_later_reload_retires(network: Network) -> None:
    kestrel, customer = with_two_ranges(network)
    kestrel.neighbors = [entry | {"password": "typo"} for entry in kestrel.neighbors]
    kestrel.reload()
    del kestrel.neighbors[0]
    kestrel.reload()
    kestrel.ctl("disable", customer.address)
    wait = kestrel.attempt("wait", "established", "--timeout", "3")
    with symptom():
        assert wait.returncode == 0, wait.stderr
