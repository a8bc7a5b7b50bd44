"""limits.md: the files of a `reload` or `plan` that do not fit are refused, and nothing changes."""

import json
import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network

pytestmark = pytest.mark.memory

CUSTOMERS, ORIGINS = 30, 20_000


def expect_to_live(kestrel: Kestrel, command: str, room_kib: int) -> None:
    kestrel.write_config()
    kestrel.leave_memory(room_kib << 10)
    result = kestrel.attempt(command)
    time.sleep(0.5)
    assert kestrel.process.poll() is None, repr(kestrel.log()[-100:])
    assert result.returncode == 0 or "not enough memory" in result.stderr


@pytest.mark.parametrize("room_kib", [17_000, 19_000, 21_000])
@pytest.mark.parametrize("command", ["reload", "plan"])
@pytest.mark.parametrize("form", ["bgpq4", "control"])
def test_lists_of_origins(network: Network, form: str, command: str, room_kib: int) -> None:
    """The control has the same numbers, one a line."""
    kestrel = Kestrel(network)
    kestrel.start()
    for n in range(CUSTOMERS):
        asns = list(range(200_000 + n, 200_000 + n + 2 * ORIGINS, 2))
        kestrel.host.write(f"as{n}", json.dumps({"NN": asns}) if form == "bgpq4"
                           else "\n".join(map(str, asns)))
        kestrel.neighbors.append({"address": f"10.9.0.{n + 1}", "asn": 1000 + n, "passive": True,
                                  "relationship": "customer", "allow_origins_file": f"as{n}"})
    expect_to_live(kestrel, command, room_kib)


@pytest.mark.parametrize("room_kib", [8192, 8100], ids=["a-stack", "control"])
@pytest.mark.parametrize("command", ["reload", "plan"])
def test_the_readers_stack_takes_the_margin(network: Network, command: str, room_kib: int) -> None:
    """The file is unchanged, and the limit leaves just what a usual stack takes."""
    kestrel = Kestrel(network)
    kestrel.start()
    expect_to_live(kestrel, command, room_kib)
