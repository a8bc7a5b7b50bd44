"""Neighbors that repeat their routes change nothing: no age, no history, and nothing is sent on."""

import random
import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


@pytest.mark.parametrize("catalogs", [True, pytest.param(False, id="control")])
def test_repeat(network: Network, catalogs: bool) -> None:
    def ages() -> dict[str, int]:
        time.sleep(0.3)
        router.wait_settled()
        return {route["prefix"]: route["changed_ns"] for route in router.query("show", "routes")}

    router = Kestrel(network, 100, hold_time=90, history_kib=8192)
    customer = Speaker(network, 201).attach(router, "customer")
    provider = Speaker(network, 204).attach(router, "provider")
    idle = Kestrel(network, 301, hold_time=90, route_groups=catalogs)
    idle.add_neighbor(router, "provider")
    router.add_neighbor(idle, "customer")
    idle.start()
    start_with(router, customer, provider)
    router.wait_established(idle)
    chance = random.Random(1)
    tables: dict[Speaker, dict[int, bytes]] = {provider: {}, customer: {}}
    renewed = []
    for step in range(16):
        speaker = [provider, customer][step % 2]
        numbers = chance.sample(range(150 * step, 150 * step + 600), [40, 400][step % 2])
        news = {n: speaker.announcement([f"20.{n >> 8}.{n & 255}.0/24"],
                                        [speaker.asn, 1000 + chance.randrange(3)])
                for n in numbers}
        tables[speaker] |= news
        speaker.send(b"".join(news.values()))
        before = ages()
        for speaker, table in tables.items():  # as after `kestrelctl refresh`
            speaker.send(b"".join(table.values()))
        renewed += [prefix for prefix, age in ages().items() if age != before[prefix]]
    router.kill()
    idle.kill()
    assert len(renewed) == 0
