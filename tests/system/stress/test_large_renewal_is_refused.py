"""A file that was announced with a lease can be renewed, however full the memory is."""

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network

pytestmark = pytest.mark.memory


@known_bug("bug 605")
def test_a_large_files_lease_is_renewed(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    lines = (f"{tables.prefix(n)} {1 + n // 1000}:{n % 1000}" for n in range(100_000))
    file = kestrel.host.write("routes", "\n".join(lines))
    command = ("announce", "--file", str(file), "--lease", "600")
    kestrel.ctl(*command)
    kestrel.leave_memory(0, before_margin=True)

    error = kestrel.attempt(*command).stderr

    assert not error or "not enough memory" in error
    with symptom():
        assert not error
