"""A file that was announced with a lease can be renewed, however full the memory is."""

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory


def test_a_large_files_lease_is_renewed(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    lines = (f"{tables.prefix(n)} {1 + n // 1000}:{n % 1000}" for n in range(100_000))
    file = kestrel.host.write("routes", "\n".join(lines))
    command = ("announce", "--file", str(file), "--lease", "600")
    kestrel.ctl(*command)
    kestrel.leave_memory(0, before_margin=True)

    assert kestrel.query(*command[:-1], "3")[0]["prefixes"] == 100_000
    wait_equal(lambda: kestrel.summary()["routes"], 0)  # each has the new lease
