"""A dead backup is held again when its origin soon withdraws the prefix once more."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

PREFIX = "192.0.2.0/24"


@pytest.mark.parametrize("apart", [pytest.param(3, id="trigger"), pytest.param(8, id="control")])
def test_an_origin_withdraws_twice(network: Network, apart: float) -> None:
    sites = []
    for asn in range(64490, 64496):  # the toss depends on the AS
        router = Kestrel(network, asn)
        speakers = [Speaker(network, n).attach(router, "customer") for n in (64501, 64502, 64503)]
        start_with(router, *speakers)
        sites.append(speakers)
    dead = []
    for _ in range(2):
        for main, backup, observer in sites:
            main.announce(PREFIX, path=[64501, 7])
            observer.wait_route(PREFIX)
            backup.announce(PREFIX, path=[64502, 8, 7])
        time.sleep(apart - 1.5)
        seen = [len(observer.session.updates) for *_, observer in sites]
        for main, _, _ in sites:
            main.withdraw(PREFIX)
        time.sleep(0.03)  # the same withdrawal comes by the longer way
        for _, backup, _ in sites:
            backup.withdraw(PREFIX)
        time.sleep(1.5)
        dead.append(sum(bool(update.announced) for (*_, observer), first in zip(sites, seen)
                        for update in observer.session.updates[first:]))
    assert dead == [0, 0]
