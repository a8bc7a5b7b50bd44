"""Near a memory limit, a reload that replaces link-local neighbors is refused until they fit."""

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
@pytest.mark.parametrize("changes_both", [False, True], ids=["trigger", "control"])
@pytest.mark.parametrize("is_unnumbered", [True, False], ids=["other-as", "other-link"])
def test_the_reload_is_refused_or_survived(network: Network, is_unnumbered: bool,
                                           changes_both: bool) -> None:
    def many(link: str, first_asn: int) -> list[Record]:
        address = {} if is_unnumbered else {"address": "fe80::1"}
        return [{"interface": f"{link}{n}", "asn": first_asn + n, "relationship": "peer", **address}
                for n in range(NEIGHBORS)]

    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501, hold_time=90).attach(kestrel, "provider")
    kestrel.neighbors += many("a", 1000)
    start_with(kestrel, provider)
    kestrel.leave_memory(MIB, before_margin=True)
    kestrel.neighbors[1:] = many("b" if changes_both or not is_unnumbered else "a",
                                 10_000 if changes_both or is_unnumbered else 1000)
    kestrel.write_config()
    for _ in range(200):
        if "not enough memory" not in (answer := kestrel.attempt("reload")).stderr:
            break
        limit, most = resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA)
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit + 2 * MIB, most))
        time.sleep(1.2)  # it reads its limits each second
    time.sleep(3)
    assert kestrel.process.poll() is None, kestrel.log()[-100:]
    assert answer.returncode == 0, answer.stderr
    kestrel.assert_never_reset(provider)
