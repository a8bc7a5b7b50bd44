"""A reflector should not withhold its only route from a reflecting client that has none (bug 855).

A border stops sending a prefix to the top reflector, but still sends it to a regional one. Another
region's own route is then withdrawn. The control withdraws the two routes in the other order.
"""

import time

import pytest

from harness import wire
from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import moment_when, wait_equal

PREFIX = "20.0.0.0/24"
ORIGINATOR_ID, CLUSTER_LIST = 9, 10


def reflect(reflector: Speaker, border: str, path: tuple[int, ...]) -> None:
    reflector.announce(PREFIX, path=path, more={
        wire.NEXT_HOP: wire.packed(border), ORIGINATOR_ID: wire.packed(border),
        CLUSTER_LIST: wire.packed(reflector.id)})


@pytest.mark.parametrize("is_border_first", [
    pytest.param(True, id="trigger", marks=known_race("bug 855")),
    pytest.param(False, id="control")])
def test_withheld_copy_leaves_no_route(network: Network, is_border_first: bool) -> None:
    top = Kestrel(network)
    border, east = (Speaker(network, top.asn).attach(top, None, reflector_client=True)
                    for _ in range(2))
    west = PathSpeaker(network, top.asn, top, None, RECEIVE, reflector_client=True)
    start_with(top, border, east, west)
    border.announce(PREFIX, path=(64501, 64600))
    reflect(east, border.address, (64501, 64600))
    reflect(west, "10.0.0.99", (64502, 64600))
    for speaker in (border, east, west):
        end_table(speaker)
        wait_equal(lambda: top.neighbor(speaker)["accepted"], 1)
    wait_equal(lambda: paths_at(west), {PREFIX: [(64501, 64600)]})

    for speaker in (border, west) if is_border_first else (west, border):
        speaker.withdraw(PREFIX)
        wait_equal(lambda: top.neighbor(speaker)["accepted"], 0)
        time.sleep(0.3)
    assert top.routes() == {PREFIX: (64501, 64600)}
    began = time.monotonic()
    seconds = moment_when(west.routes, "a route at the western reflector") - began
    with symptom():
        assert seconds < 2
