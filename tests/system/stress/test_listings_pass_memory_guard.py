"""limits.md: a control request that does not fit is refused. It costs no session."""

import random
import subprocess
import time

import pytest

from harness import tables, wire
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.speaker import Speaker
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES, LIMIT, PAGERS = 900_000, 128 << 20, 16


def list_into_pagers(network: Network, *words: str) -> None:
    kestrel = Kestrel(network, history_kib=8192)  # the default with [fib]
    read_only = kestrel.settings["read_only_control"] = str(kestrel.host.folder / "read-only")
    crowd = Crowd(network, kestrel)
    crowd.add("provider")
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    crowd.connect([0])
    crowd.send(0, b"".join(crowd.update(0, range(at, at + 6), 100_000 + at, 7)
                           for at in range(0, ROUTES, 6)))
    wait_equal(lambda: kestrel.summary()["routes"], ROUTES)
    changed = random.Random(1).sample(range(ROUTES), 500_000)
    for at in range(0, len(changed), 500):  # this fills the history
        crowd.send(0, crowd.update(0, changed[at:at + 500], 9))
        time.sleep(0.01)
    kestrel.wait_settled()
    print(f"{kestrel.memory_kib() >> 10} MiB before")

    for count in range(1, PAGERS + 1):  # like `kestrelctl show routes | less`
        pager = network.enter_context(subprocess.Popen(
            [KESTRELCTL, "--socket", read_only, *words], stdout=subprocess.PIPE))
        network.callback(pager.kill)
        time.sleep(0.5)
        assert kestrel.process.poll() is None, f"listing {count}: {kestrel.log()[-100:]}"
        assert pager.poll() is None, f"listing {count} was refused"
    assert not kestrel.query("show", "neighbors")[0]["last_error"]


def test_listings_pass_memory_guard(network: Network) -> None:
    list_into_pagers(network, "show", "routes")


def test_listings_pass_memory_guard_control(network: Network) -> None:
    list_into_pagers(network, "show", "received", "10.1.0.1")  # as long, but without ages


def dump_large_routes(network: Network, *options: str) -> None:
    """20 peers each give the same 64 prefixes one route of 60 KB: 1.2 MB in all."""
    kestrel = Kestrel(network)
    peers = [Speaker(network, 64510 + n, extended_messages=True).attach(kestrel, "peer")
             for n in range(20)]
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    for peer in peers:
        peer.connect(kestrel)
        peer.announce(*map(tables.prefix, range(64)),
                      more={wire.COMMUNITIES: wire.u32(*range(1 << 16, (1 << 16) + 15_000))})
    wait_equal(lambda: sum(n["accepted"] for n in kestrel.query("show", "neighbors")), 20 * 64)
    subprocess.run([KESTRELCTL, "--socket", kestrel.socket, "dump", "mrt", *options],
                   stdout=subprocess.DEVNULL)
    time.sleep(1)
    assert kestrel.process.poll() is None, kestrel.log()[-100:]


def test_one_dump_passes_memory_guard(network: Network) -> None:
    dump_large_routes(network)


def test_one_dump_passes_memory_guard_control(network: Network) -> None:
    dump_large_routes(network, "--best")
