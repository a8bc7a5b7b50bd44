"""Near a memory limit, a reload that makes many neighbors anew is refused until they fit."""

import resource
import time

import pytest

from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.speaker import Speaker, start_with

NEIGHBORS = 8000
MIB = 1 << 20


@pytest.mark.memory
@pytest.mark.heavy
@pytest.mark.parametrize("change", ["added beside fib", "other AS", "other ports"])
def test_the_reload_is_refused_or_survived(network: Network, change: str) -> None:
    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501, hold_time=90).attach(kestrel, "provider")
    many: list[Record] = [{"address": f"10.1.{n // 250}.{n % 250 + 1}", "asn": 1000 + n,
                           "relationship": "peer"} for n in range(NEIGHBORS)]
    if change == "added beside fib":
        kestrel.more_config = "[fib]\n"
    elif change == "other AS":
        kestrel.neighbors += many
        many = [one | {"asn": one["asn"] + 9000} for one in many]
    else:
        many = [one | {"address": "127.0.0.1", "port": one["asn"], "name": f"n{one['asn']}"}
                for one in many]
        kestrel.neighbors.append(many[0])
    start_with(kestrel, provider)
    kestrel.leave_memory(MIB, before_margin=True)
    kestrel.neighbors[1:] = many
    kestrel.write_config()
    for _ in range(200):
        if "not enough memory" not in kestrel.attempt("reload").stderr:
            break
        limit, most = resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA)
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit + MIB, most))
        time.sleep(1.2)  # it reads its limits each second
    time.sleep(3)
    assert kestrel.process.poll() is None
    assert kestrel.summary()["neighbors"] == NEIGHBORS + 1
    kestrel.assert_never_reset(provider)
