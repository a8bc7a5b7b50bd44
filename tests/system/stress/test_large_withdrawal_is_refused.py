"""Whatever was announced can be withdrawn with one file, however full the memory is."""

import pytest

from harness import tables
from harness.control import HeldFile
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


def test_while_another_file_is_being_announced(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    file = str(kestrel.host.write("all", "\n".join(map(tables.prefix, range(400_000)))))
    kestrel.ctl("announce", "--file", file)
    for number in range(4):  # which uses up the heap that the file has left
        more = "\n".join(f"100.{number}.{n >> 8}.{n & 255}/32" for n in range(50_000))
        kestrel.ctl("announce", "--file", str(kestrel.host.write("more", more)))
    kestrel.leave_memory(0, before_margin=True)
    earlier = HeldFile(kestrel, [tables.prefix(0)], "announce")

    kestrel.ctl("withdraw", "--file", file)

    earlier.finish()
    wait_equal(lambda: kestrel.summary()["routes"], 200_000)
