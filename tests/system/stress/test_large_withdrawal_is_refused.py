"""Whatever was announced can be withdrawn with one file, however full the memory is."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

LINES = 10_000


def test_one_file_withdraws_what_has_filled_the_memory(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start(["prlimit", f"--data={64 << 20}"])
    text = ""
    for number in range(256):
        more = "".join(f"100.{number}.{n >> 8}.{n & 255}/32 1:1  # seen by the detector\n"
                       for n in range(LINES))
        if kestrel.attempt("announce", "--file", str(kestrel.host.write("more", more))).returncode:
            break
        text += more
    routes = kestrel.summary()["routes"]
    assert LINES < routes < 256 * LINES

    spoiled = kestrel.attempt("withdraw", "--file", str(kestrel.host.write("all", text + "oops")))
    assert f"all:{routes + 1}:" in spoiled.stderr
    assert kestrel.summary()["routes"] == routes

    kestrel.ctl("withdraw", "--file", str(kestrel.host.write("all", text.partition("\n")[2])))
    wait_equal(lambda: list(kestrel.routes()), ["100.0.0.0/32"])
