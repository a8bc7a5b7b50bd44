"""A session comes up over a path whose round trip is longer than the time between redials."""

from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def test_round_trip_of_seconds(network: Network) -> None:
    near, far = Kestrel(network, 64500), Kestrel(network, 64501, originate=[PREFIX])
    near.add_neighbor(far, "customer")
    far.add_neighbor(near, "provider", passive=True)
    LongLine(near.host, far.host, round_trip=2.3)
    far.start()
    near.start()
    wait_equal(near.routes, {PREFIX: (64501,)})
