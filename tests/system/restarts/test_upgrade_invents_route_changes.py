"""An upgrade is no event in a route's history, and does not set its age (bug 765)."""

import time

from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable

PREFIX = "192.0.2.0/24"


def invented_changes(network: Network, upgrades: bool) -> list[str]:
    kestrel = Upgradable(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, customer)
    customer.announce(PREFIX)
    time.sleep(2)
    quiet_since = time.time_ns()
    if upgrades:
        kestrel.upgrade()
    found = [event["cause"] for event in kestrel.query("history", PREFIX)
             if "change" in event and event["time_ns"] > quiet_since]
    [route] = kestrel.query("show", "routes")
    return found + ["changed_ns"] * (route.get("changed_ns", 0) > quiet_since)


def test_upgrade_invents_route_changes(network: Network) -> None:
    assert invented_changes(network, upgrades=True) == []


def test_upgrade_invents_route_changes_control(network: Network) -> None:
    assert invented_changes(network, upgrades=False) == []
