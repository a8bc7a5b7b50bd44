"""A starting router attracts no traffic until the kernel has the table that it has just read."""

import signal
import time

from harness import tables
from harness.border import end_table
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE

ROUTES = 3000
END_OF_RIB = b"\xff" * 16 + b"\x00\x17\x02" + bytes(4)
READY = "ready to forward"


def test_a_table_that_arrives_in_one_turn(network: Network) -> None:
    """Short pauses make the warm-up's timer due as soon as the table has been read."""
    kestrel = Kestrel(network, hold_time=90)
    kestrel.more_config = "[fib]"
    provider = Speaker(network, 64501).attach(kestrel, "provider", families=["ipv4"])
    customer = Speaker(network, 64502).attach(kestrel, "customer", families=["ipv4"])
    table = tables.announcements(provider, range(ROUTES), 5)
    start_with(kestrel, customer, provider)
    end_table(customer)
    time.sleep(0.1)

    kestrel.process.send_signal(signal.SIGSTOP)
    provider.send(table + END_OF_RIB)
    slices = 0
    deadline = time.monotonic() + PATIENCE
    while not (is_ready := READY in kestrel.log()) and time.monotonic() < deadline:
        slices += 1
        kestrel.process.send_signal(signal.SIGCONT)
        time.sleep(0.0001 if slices < 30 else 0.005)
        kestrel.process.send_signal(signal.SIGSTOP)
        time.sleep(0.025)
    installed = len(kernel_prefixes(kestrel.host))
    kestrel.process.send_signal(signal.SIGCONT)

    assert is_ready
    assert installed == ROUTES
