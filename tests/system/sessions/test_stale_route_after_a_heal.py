"""A route that was withdrawn during a cut does not displace its backup after the heal."""

import re
import time

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"


def changes_after_the_heal(network: Network, is_withdrawal_lost: bool) -> int:
    kestrel = Kestrel(network, hold_time=90)
    first = Speaker(network, 64501).attach(kestrel, "customer")
    backup = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, first, backup)
    first.announce(PREFIX)
    backup.announce(PREFIX)
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2)
    if not is_withdrawal_lost:
        first.withdraw(PREFIX)
        wait_equal(kestrel.routes, {PREFIX: (64502,)})

    with dropping(kestrel.host, f"ip saddr {first.address}"):
        first.withdraw(PREFIX)
        wait_equal(lambda: kestrel.neighbor(first)["suspect"], True)
        wait_equal(kestrel.routes, {PREFIX: (64502,)})
        before = kestrel.summary()["changes"]
        # The neighbor's TCP has just resent in vain, and next does so in over 3 s.
        wait_for(lambda: re.search(r"backoff:[4-9]", first.host.run("ss", "-Htni")), "a back-off")
    wait_equal(lambda: kestrel.neighbor(first)["suspect"], False)
    wait_equal(lambda: kestrel.neighbor(first)["received"], 0)
    wait_equal(kestrel.routes, {PREFIX: (64502,)})

    kestrel.assert_never_reset(first)
    return int(kestrel.summary()["changes"] - before)


def test_stale_route_after_a_heal(network: Network) -> None:
    assert changes_after_the_heal(network, is_withdrawal_lost=True) == 0


def test_a_stale_route_returns_at_most_once(network: Network) -> None:
    assert changes_after_the_heal(network, is_withdrawal_lost=True) <= 2


def test_stale_route_after_a_heal_control(network: Network) -> None:
    assert changes_after_the_heal(network, is_withdrawal_lost=False) == 0


@known_race("bug 35, for a prefix without a backup")
def test_a_withdrawn_only_route_goes_soon_after_the_heal(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=90)
    sender = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, sender)
    sender.announce(PREFIX)
    wait_equal(kestrel.routes, {PREFIX: (64501,)})

    with dropping(kestrel.host, f"ip saddr {sender.address}"):
        sender.withdraw(PREFIX)
        # Its TCP next resends in over 6 s.
        wait_for(lambda: re.search(r"backoff:[5-9]", sender.host.run("ss", "-Htni")), "a back-off")
    time.sleep(3)
    routes = kestrel.routes()

    wait_equal(kestrel.routes, {})
    kestrel.assert_never_reset(sender)
    with symptom():
        assert routes == {}
