"""Twelve reflectors that are each other's ADD-PATH clients drop dead routes within 60 s.

The miss was seen on three cores.
"""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = [pytest.mark.alone, pytest.mark.timed]

SIZE = 50_000


def dead_routes_after_a_minute(network: Network, add_path: str, count: int = 12) -> int:
    routers = [Kestrel(network) for _ in range(count)]
    for one in routers:
        for other in routers:
            if one is not other:
                one.add_neighbor(other, None, reflector_client=True, add_path=add_path)
    providers = [Speaker(network, 64501 + at).attach(routers[at], "provider") for at in range(3)]
    for at, router in enumerate(routers):
        start_with(router, *providers[at:at + 1])
    for provider in providers:
        provider.send(tables.announcements(provider, range(SIZE), per_set=5))
    for router in routers * 2:
        wait_equal(lambda: router.summary()["established"], len(router.neighbors))
        wait_equal(lambda: router.summary()["routes"], SIZE)
        router.wait_settled()

    for provider in providers:
        provider.disconnect()
    end = time.monotonic() + 60
    while (left := sum(one.summary()["routes"] for one in routers)) and time.monotonic() < end:
        time.sleep(1)
    return int(left)


def test_mutual_clients_hunt_dead_paths(network: Network) -> None:
    assert dead_routes_after_a_minute(network, "both") == 0


def test_mutual_clients_hunt_dead_paths_control(network: Network) -> None:
    assert dead_routes_after_a_minute(network, "off") == 0


@known_race("bug 704")
def test_many_mutual_clients_without_add_path(network: Network) -> None:
    left = dead_routes_after_a_minute(network, "off", 24)
    with symptom():
        assert left == 0
