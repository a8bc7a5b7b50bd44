"""Two borders that start together do not wait for each other's End-of-RIB.

They have `graceful_restart` towards their providers, and not on the session between them.
"""

import time

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_for

PREFIX = "192.0.2.0/24"


def seconds_of_silence(network: Network, inner_keys: dict[str, object]) -> float:
    borders = [Kestrel(network, 64500, originate=[PREFIX]) for _ in range(2)]
    providers = [Speaker(network, 64501 + index).attach(border, "provider", graceful_restart=True)
                 for index, border in enumerate(borders)]
    borders[0].add_neighbor(borders[1], None, **inner_keys)
    borders[1].add_neighbor(borders[0], None, **inner_keys)
    started = time.monotonic()
    for border, provider in zip(borders, providers):
        border.start()
        provider.connect(border)
        end_table(provider)
    borders[0].wait_established(borders[1])
    wait_for(lambda: all(PREFIX in one.routes() for one in providers), "our prefix", 90)
    return time.monotonic() - started


def test_two_starting_routers_wait_for_each_other(network: Network) -> None:
    seconds = seconds_of_silence(network, {})
    assert seconds < 30


def test_two_starting_routers_wait_for_each_other_control(network: Network) -> None:
    assert seconds_of_silence(network, {"graceful_restart": True}) < 30
