"""limits.md: only growth of a neighbor's stored routes costs a session, and the daemon lives."""

import time

import pytest

from harness import tables
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES = 900_000


def serve(network: Network, limit_mib: int, relationship: str, readers: int, plans: bool) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    crowd.add("provider")
    speakers = [Speaker(network, 64510 + n).attach(kestrel, relationship) for n in range(readers)]
    kestrel.start(["prlimit", f"--data={limit_mib << 20}"])
    crowd.connect([0])
    crowd.send(0, b"".join(crowd.update(0, [n], 100_000 + n, 7) for n in range(ROUTES)))
    wait_equal(lambda: kestrel.summary()["routes"], ROUTES)
    if plans:  # it needs about 1 MiB, which clears the guard's accounts
        kestrel.host.write("list.txt", "".join(f"{tables.prefix(n)}\n" for n in range(15_000)))
        kestrel.more_config = "[prefix_list.unused]\nfile = 'list.txt'\n"
        kestrel.ctl("plan", str(kestrel.write_config()))
    time.sleep(3 if plans else 30)  # the provider is silent from here on
    print(f"{kestrel.memory_kib() >> 10} MiB of {limit_mib} before")

    for n, speaker in enumerate(speakers):
        speaker.bytes_per_second, speaker.receive_buffer = 20_000, 65_536
        speaker.connect(kestrel)
        time.sleep(2)
        assert kestrel.process.poll() is None, f"reader {n + 1}: {kestrel.log()[-100:]}"
        assert not kestrel.query("show", "neighbors")[0]["last_error"], f"reader {n + 1}"


def test_a_new_customer_closes_the_provider(network: Network) -> None:
    serve(network, 104, "customer", readers=1, plans=False)


def test_slow_customers_kill_the_daemon(network: Network) -> None:
    serve(network, 104, "customer", readers=6, plans=True)


def test_sending_a_table_control(network: Network) -> None:
    serve(network, 104, "peer", readers=6, plans=True)  # a peer is not sent the table
