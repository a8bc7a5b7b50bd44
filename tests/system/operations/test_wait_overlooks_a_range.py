"""Bug 862: `wait established && confirm` confirmed a typo that had cut off a whole range."""

import pytest

from harness.kestrel import Kestrel, Record
from harness.network import Network


def after_editing_a_range(network: Network, edit: Record) -> tuple[Kestrel, Kestrel]:
    """The range had one session. Another range has never had a caller."""
    kestrel, customer = Kestrel(network), Kestrel(network, 64501)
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


@pytest.mark.parametrize("edit", [{"asn": 64510}, {"range": "10.1.0.0/24"}], ids=["asn", "range"])
def test_a_typo_is_not_confirmed(network: Network, edit: Record) -> None:
    kestrel, _ = after_editing_a_range(network, edit)
    wait = kestrel.attempt("wait", "established", "--timeout", "2")
    assert wait.returncode != 0 and "has had no session since the reload" in wait.stderr
    kestrel.ctl("rollback")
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
