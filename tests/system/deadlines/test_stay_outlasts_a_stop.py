"""A provider moves its traffic before a stopping customer ends, whatever else is far away."""

import signal
import time

from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def seconds_to_spare(network: Network, round_trip: float) -> float:
    provider = Kestrel(network, 64510)
    customer = Kestrel(network, 64505, originate=[PREFIX])
    provider.add_neighbor(customer, "customer")
    customer.add_neighbor(provider, "provider")
    peers = [Speaker(network, asn).attach(provider, "peer") for asn in (64501, 64502)]
    bystander = Speaker(network, 64600).attach(provider, "customer")
    LongLine(provider.host, bystander.host, round_trip)
    customer.start()
    start_with(provider, *peers, bystander)
    for peer in peers:
        peer.announce(PREFIX, path=[peer.asn, 64505])
    wait_equal(lambda: len(provider.query("show", "route", PREFIX)), 3)
    time.sleep(8)

    customer.process.send_signal(signal.SIGTERM)
    while provider.routes()[PREFIX] == (64505,):
        time.sleep(0.01)
    moved = time.monotonic()
    customer.process.wait()
    spare = time.monotonic() - moved
    print(f"bystander {round_trip} s away: moved {spare:.2f} s before the customer ended")
    return spare


def test_a_distant_bystander(network: Network) -> None:
    assert seconds_to_spare(network, 0.35) > 0.2


def test_control(network: Network) -> None:
    assert seconds_to_spare(network, 0.01) > 0.2
