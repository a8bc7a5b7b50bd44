"""Near a memory limit, a reload of many neighbors at one address is refused until they fit."""

import resource
import time

import pytest

from harness.kestrel import Kestrel, Record
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with

NEIGHBORS = 8000
MIB = 1 << 20


@pytest.mark.memory
@known_race("bug 800")
def test_the_reload_is_refused_or_survived(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501, hold_time=90).attach(kestrel, "provider")
    many: list[Record] = [{"address": "127.0.0.1", "port": 1000 + n, "asn": 1000 + n,
                           "name": f"n{n}", "relationship": "peer"} for n in range(NEIGHBORS)]
    kestrel.neighbors.append(many[0])
    start_with(kestrel, provider)
    kestrel.leave_memory(MIB, before_margin=True)
    kestrel.neighbors[1:] = many
    kestrel.write_config()
    while "not enough memory" in kestrel.attempt("reload").stderr:
        limit, most = resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA)
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit + 2 * MIB, most))
        time.sleep(1.2)  # it reads its limits each second
    time.sleep(3)
    with symptom():
        assert kestrel.process.poll() is None
