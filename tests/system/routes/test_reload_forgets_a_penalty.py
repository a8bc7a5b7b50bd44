"""No reload or rollback ends a leaker's `max_prefixes_restart`."""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


def is_kept_out(network: Network, is_rolled_back: bool, **changes: object) -> bool:
    kestrel, customer = Kestrel(network), Speaker(network, 64501)
    keys = kestrel.add_neighbor(customer, "customer", max_prefixes=1, max_prefixes_restart=900)
    start_with(kestrel, customer)
    customer.announce("11.0.0.0/24", "12.0.0.0/24")
    assert customer.wait_notification() == wire.Notification(6, 1)
    kestrel.neighbors = [{key: value for key, value in (keys | changes).items() if value}]
    kestrel.reload("--confirm", "600")
    kestrel.ctl("rollback" if is_rolled_back else "confirm")
    return customer.dial(kestrel).receive() is None


def test_a_range_replaces_the_address(network: Network) -> None:
    assert is_kept_out(network, False, address=None, range="10.0.0.0/24")


def test_rollback_of_a_dropped_key(network: Network) -> None:
    assert is_kept_out(network, True, max_prefixes_restart=None)


def test_reload_forgets_a_penalty_control(network: Network) -> None:
    assert is_kept_out(network, True, max_prefixes_restart=800)


class Trial:
    """A customer has a limit of 10, which a reload changes subject to confirmation."""

    def __init__(self, network: Network, **keys: object) -> None:
        self.kestrel, self.customer = Kestrel(network), Speaker(network, 64501)
        self.customer.attach(self.kestrel, "customer", max_prefixes=10, **keys)
        start_with(self.kestrel, self.customer)

    def leak(self, count: int) -> None:
        self.customer.announce(*(f"11.0.{n}.0/24" for n in range(count)))
        assert self.customer.wait_notification() == wire.Notification(6, 1)

    def reload(self, **changes: object) -> None:
        self.kestrel.neighbors[0].update(changes)
        self.kestrel.reload("--confirm", "600")

    def is_out_after_rollback(self) -> bool:
        self.kestrel.ctl("upgrade")
        self.kestrel.ctl("rollback")
        return self.customer.dial(self.kestrel).receive() is None


PENALTIES = pytest.mark.parametrize(
    "keys", [{"max_prefixes_restart": 900}, {"max_prefixes_action": "disable"}],
    ids=["wait", "disable"])


@PENALTIES
def test_rollback_of_a_raised_limit(network: Network, keys: dict[str, object]) -> None:
    trial = Trial(network, **keys)
    trial.leak(20)
    trial.reload(max_prefixes=100)
    assert trial.is_out_after_rollback()


@PENALTIES
@pytest.mark.parametrize("changes", [{"max_prefixes": 100, "max_prefixes_ipv6": 5},
                                     {"max_prefixes": 5}], ids=["raised", "lowered"])
def test_a_leak_past_both_limits(network: Network, keys: dict[str, object],
                                 changes: dict[str, object]) -> None:
    trial = Trial(network, **keys)
    trial.reload(**changes)
    trial.leak(200)
    assert trial.is_out_after_rollback()


@PENALTIES
def test_a_penalty_that_enable_has_ended(network: Network, keys: dict[str, object]) -> None:
    trial = Trial(network, **keys)
    trial.leak(20)
    trial.reload(max_prefixes=100, max_prefixes_ipv4=5)
    trial.kestrel.ctl("enable", trial.customer.address)
    trial.customer.connect(trial.kestrel)
    trial.leak(8)
    assert not trial.is_out_after_rollback()


@pytest.mark.parametrize("edit", [{"max_prefixes": 5}, {"max_prefixes_action": "disable"}],
                         ids=["limit", "action"])
def test_a_lower_limit_ends_no_quarantine(network: Network, edit: dict[str, object]) -> None:
    trial = Trial(network)
    trial.leak(20)
    trial.reload(**edit)
    trial.customer.connect(trial.kestrel)
    trial.customer.announce("11.0.0.0/24")
    wait_equal(lambda: trial.kestrel.neighbor(trial.customer)["received"], 1)
    assert trial.kestrel.neighbor(trial.customer)["accepted"] == 0
    trial.kestrel.ctl("rollback")
    trial.customer.announce("11.0.1.0/24")
    wait_equal(lambda: trial.kestrel.neighbor(trial.customer)["received"], 2)
    assert trial.kestrel.neighbor(trial.customer)["accepted"] == 0
