"""A neighbor stays disabled when a reload turns its `asn` into a span, or back (bug 585)."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_for

PLACES = pytest.mark.parametrize(
    "place", [{"address": "10.0.0.2"}, {"range": "10.0.0.0/24"}], ids=str)


def is_back(network: Network, place: dict[str, str], before: int | str, after: int | str) -> bool:
    kestrel, server = Kestrel(network), Kestrel(network, 65101, originate=["11.0.0.0/24"])
    kestrel.neighbors.append({**place, "asn": before, "relationship": "customer"})
    server.add_neighbor(kestrel, "provider")
    kestrel.start()
    server.start()
    wait_for(kestrel.routes, "the server's route")
    kestrel.ctl("disable", server.address)
    kestrel.neighbors[0]["asn"] = after
    kestrel.reload()
    time.sleep(8)
    return bool(kestrel.routes())


@PLACES
@pytest.mark.parametrize("before, after", [(65101, "65100-65299"), ("external", 65101)])
def test_it_stays_disabled(network: Network, place: dict[str, str], before: int | str,
                           after: int | str) -> None:
    assert not is_back(network, place, before, after)


@PLACES
def test_it_stays_disabled_control(network: Network, place: dict[str, str]) -> None:
    assert not is_back(network, place, "external", "65100-65299")
