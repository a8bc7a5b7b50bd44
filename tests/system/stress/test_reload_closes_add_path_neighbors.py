"""Near a memory limit, a reload that gives ADD-PATH neighbors more paths closes no session."""

import time

import pytest

from harness import tables
from harness.add_path import RECEIVE, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = 300_000
MIB = 1 << 20


def open_the_export_policy(network: Network, room: int, fits: bool) -> None:
    kestrel = Kestrel(network, hold_time=90)
    kestrel.more_config = '[[policy.nothing]]\nthen = "reject"\n'
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    clients = [PathSpeaker(network, 64500, kestrel, None, RECEIVE, export="nothing")
               for _ in range(4)]
    start_with(kestrel, provider, *clients)
    provider.send(tables.announcements(provider, range(PREFIXES), 50))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], PREFIXES)
    kestrel.wait_settled()
    kestrel.leave_memory(room, before_margin=True)
    for client in clients:
        del client.keys["export"]
    kestrel.write_config()
    for command in "plan", "reload":
        answer = kestrel.attempt(command)
        assert answer.returncode == 0 if fits else "not enough memory" in answer.stderr
    kestrel.wait_settled()
    time.sleep(1)
    kestrel.assert_never_reset(provider, *clients)


@pytest.mark.memory
def test_reload_closes_add_path_neighbors(network: Network) -> None:
    open_the_export_policy(network, MIB, fits=False)


@pytest.mark.memory
def test_reload_closes_add_path_neighbors_control(network: Network) -> None:
    open_the_export_policy(network, 100 * MIB, fits=True)
