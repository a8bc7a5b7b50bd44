"""The rest of bug 860: moving `router.bfd_port` to 4784 ends a Kestrel neighbor's session."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("port", [
    pytest.param(4784, marks=known_race("bug 860")),
    pytest.param(5000, marks=known_race("a host that stalls for a second ends BFD"))])
def test_a_neighbor_follows_our_port(network: Network, port: int) -> None:
    kestrel = Kestrel(network, hold_time=90)
    first, _ = others = [Kestrel(network, asn, hold_time=90) for asn in (64501, 64502)]
    for other in others:
        kestrel.add_neighbor(other, "customer", bfd=True)
        other.add_neighbor(kestrel, "provider", bfd=True, passive=True)
        other.start()
    kestrel.start()
    for other in others:
        wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    time.sleep(2.5)

    kestrel.settings["bfd_port"] = first.neighbors[0]["bfd_port"] = port
    kestrel.reload()
    time.sleep(1)
    first.reload()
    time.sleep(6)
    flaps = [kestrel.neighbor(other)["flaps"] for other in others]
    with symptom():
        assert flaps == [0, 0]
