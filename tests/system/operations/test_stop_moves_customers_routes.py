"""At a stop, our other border leaves our customers' routes before the sessions close (bug 158).

    customer - near = 4 Mbit/s = far - peer that offers the customer's prefixes too

docs/operations.md says that a stop "waits for traffic to move". Sending the table to `far` takes
under 3 s here.
"""

import signal
import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

CUSTOMER, ORIGIN = 64501, 999
PREFIXES = [f"11.{index >> 8}.{index & 255}.0/24" for index in range(15_000)]


def send_table(speaker: Speaker, prefixes: list[str]) -> None:
    speaker.send(b"".join(speaker.announcement([prefix], [speaker.asn, 100_000 + index, ORIGIN])
                          for index, prefix in enumerate(prefixes)))
    end_table(speaker)


@pytest.mark.parametrize("mbit", [4, 100], ids=["trigger", "control"])
def test_traffic_has_moved_before_the_close(network: Network, mbit: int) -> None:
    near, far = Kestrel(network), Kestrel(network)
    near.add_neighbor(far, None, route_groups=False)
    far.add_neighbor(near, None)
    customer = Speaker(network, CUSTOMER).attach(near, "customer")
    peer = Speaker(network, 64502).attach(far, "peer")
    start_with(near, customer)
    start_with(far, peer)
    send_table(customer, PREFIXES)
    send_table(peer, PREFIXES)

    def through_customer() -> int:
        return sum(path[0] == CUSTOMER for path in far.routes().values())

    wait_equal(through_customer, len(PREFIXES))
    time.sleep(5)
    near.host.run(*f"tc qdisc add dev eth0 root tbf rate {mbit}mbit burst 16k latency 50ms".split())

    began = time.monotonic()
    near.process.send_signal(signal.SIGTERM)
    wait_for(lambda: time.monotonic() > began + 4.8 or near.process.poll() is not None, "the close")
    left = through_customer()
    assert near.process.wait() == 0
    assert left == 0
