"""Different prefixes of one catalog are each lost once. None of them flaps.

    origin - near - router - observer,  and origin -(30 ms)- far - router

docs/output.md: a backup that came by catalog is announced when its source has confirmed it. Only a
prefix that falls back on one route for the third time may skip that, or wait 0.8 to 0.9 s.
"""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = [tables.prefix(n) for n in range(1000)]


def mesh(network: Network, catalogs: bool) -> tuple[Kestrel, Speaker]:
    origin, near, far, router = (Kestrel(network, asn, route_groups=catalogs)
                                 for asn in (64501, 64502, 64503, 64504))
    origin.settings["originate"] = list(PREFIXES)
    for provider in (near, far):
        for customer in (origin, router):
            provider.add_neighbor(customer, "customer")
            customer.add_neighbor(provider, "provider")
    LongLine(origin.host, far.host, 0.06)
    observer = Speaker(network, 64505).attach(router, "customer")
    for one in (origin, near, far):
        one.start()
    start_with(router, observer)
    wait_equal(lambda: len(router.paths("received", far.address)), len(PREFIXES))
    wait_equal(lambda: observer.routes(), dict.fromkeys(PREFIXES, (64504, 64502, 64501)))
    time.sleep(6)
    return origin, observer


@pytest.mark.parametrize("losses, pause, catalogs", [
    pytest.param(20, 0.3, True, id="trigger"),
    pytest.param(8, 7, True, id="control-far-apart", marks=pytest.mark.heavy),
    pytest.param(20, 0.3, False, id="control-no-catalogs")])
def test_no_dead_backup_is_announced(network: Network, losses: int, pause: float,
                                     catalogs: bool) -> None:
    origin, observer = mesh(network, catalogs)
    seen = len(observer.session.updates)
    for prefix in PREFIXES[:losses]:
        origin.settings["originate"].remove(prefix)
        origin.reload()
        observer.wait_withdrawn(prefix)
        time.sleep(pause)
    dead = [prefix for update in observer.session.updates[seen:] for prefix in update.announced]
    assert not dead
