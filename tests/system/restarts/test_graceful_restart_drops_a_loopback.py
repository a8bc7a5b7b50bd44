"""A graceful restart keeps a route to a multihop neighbor while its source is awaited."""

import time

from harness.graceful import GracefulSpeaker, Restart
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal

LOOPBACK = "172.16.1.5"


def check(network: Network, calls_after: float) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip("route add default via 10.0.0.99")
    provider = GracefulSpeaker(network, 64501, kestrel, "provider")
    kestrel.neighbors.append(
        {"address": LOOPBACK, "asn": 64501, "relationship": "provider", "passive": True})
    start_with(kestrel, provider)
    provider.send_table(f"{LOOPBACK}/32")
    wait_equal(lambda: gateway_to(kestrel.host, LOOPBACK), provider.address)
    kestrel.stop()
    kestrel.start()

    def watch(seconds: float) -> set[str | None]:
        end, seen = time.monotonic() + seconds, set()
        while time.monotonic() < end:
            seen.add(gateway_to(kestrel.host, LOOPBACK))
            time.sleep(0.1)
        return seen
    gateways = watch(calls_after)
    provider.come_back(kestrel, Restart())
    provider.send_table(f"{LOOPBACK}/32")
    assert gateways | watch(8 - calls_after) == {provider.address}


def test_graceful_restart_drops_a_loopback(network: Network) -> None:
    check(network, calls_after=7)


def test_graceful_restart_drops_a_loopback_control(network: Network) -> None:
    check(network, calls_after=1)
