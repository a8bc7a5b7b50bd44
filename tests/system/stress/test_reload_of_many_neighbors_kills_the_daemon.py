"""Near a memory limit, a reload that adds many neighbors is refused until they fit."""

import resource
import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

NEIGHBORS = 8000  # 6,500 and 12,000 fail too, and 5,000 pass
MIB = 1 << 20


def reload_with_ever_more_room(network: Network, first_room: int) -> None:
    """Each refusal is answered as the manual says, by raising the limit a little."""
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.announce("192.0.2.0/24")
    wait_equal(kestrel.routes, {"192.0.2.0/24": (64501,)})
    kestrel.leave_memory(first_room, before_margin=True)
    kestrel.neighbors += [{"address": f"10.1.{n // 250}.{n % 250 + 1}", "asn": 1000 + n,
                           "relationship": "peer"} for n in range(NEIGHBORS)]
    kestrel.write_config()
    for _ in range(200):
        if "not enough memory" not in kestrel.attempt("reload").stderr:
            break
        limit, most = resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA)
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit + MIB, most))
        time.sleep(1.2)  # it reads its limits each second
    time.sleep(3)
    assert kestrel.process.poll() is None, kestrel.log()[-300:]
    assert kestrel.summary()["neighbors"] == NEIGHBORS + 1
    kestrel.assert_never_reset(provider)


@pytest.mark.memory
def test_reload_of_many_neighbors_kills_the_daemon(network: Network) -> None:
    reload_with_ever_more_room(network, MIB)


@pytest.mark.memory
def test_reload_of_many_neighbors_kills_the_daemon_control(network: Network) -> None:
    reload_with_ever_more_room(network, 200 * MIB)
