"""Bug 860: `router.bfd_port` moves to or from 4784, at which the default listens too."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("before, port", [(None, 4784), (4784, None), (None, 5000)])
def test_a_neighbor_follows_our_port(network: Network, before: int | None,
                                     port: int | None) -> None:
    kestrel = Kestrel(network, hold_time=90)
    first, _ = others = [Kestrel(network, asn, hold_time=90) for asn in (64501, 64502)]
    for other in others:
        kestrel.add_neighbor(other, "customer", bfd=True)
        other.add_neighbor(kestrel, "provider", bfd=True, passive=True)
        if before:
            kestrel.settings["bfd_port"] = other.neighbors[0]["bfd_port"] = before
        other.start()
    kestrel.start()
    for other in others:
        wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    time.sleep(2.5)

    for keys in (kestrel.settings, first.neighbors[0]):
        keys.pop("bfd_port", None)
        keys.update({"bfd_port": port} if port else {})
    kestrel.reload()
    time.sleep(1)
    first.reload()
    time.sleep(6)
    flaps = [kestrel.neighbor(other)["flaps"] for other in others]
    assert flaps == [0, 0]
