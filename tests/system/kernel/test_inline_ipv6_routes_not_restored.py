"""IPv6 routes that Linux drops with a link's IPv6 are written again, also on a crowded link."""

import signal
import time

import pytest

from harness import wire
from harness.border import end_table, via
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

IPV4_ROUTES, IPV6_HOPS, IPV6_EACH = 30_000, 100, 30


def toggle_ipv6(network: Network, ipv4_hops: int, lead: str, pauses: bool) -> None:
    """A route server's session over IPv4 brings both families, with many members' next hops."""
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    host = kestrel.host
    server = Speaker(network, 64501).attach(kestrel, "provider")
    host.ip("address add 10.8.0.1/16 dev eth0")
    start_with(kestrel, server)
    end_table(server)
    for first in range(0, IPV4_ROUTES, 50):
        hop = first // 50 % ipv4_hops
        server.announce(*(f"20.{n // 256}.{n % 256}.0/24" for n in range(first, first + 50)),
                        more=via(f"10.8.{1 + hop // 200}.{1 + hop % 200}"))
    for hop in range(1, IPV6_HOPS + 1):
        values = server.attributes(None)
        del values[wire.NEXT_HOP]
        prefixes = [f"2a00:{hop:x}:{n + 1:x}::/48" for n in range(IPV6_EACH)]
        values[wire.MP_REACH] = wire.mp_reach(6, wire.packed(f"{lead}::1:{hop:x}"),
                                              wire.nlri(prefixes))
        server.send(wire.update(b"".join(wire.attribute(*item) for item in values.items())))

    def in_kernel(version: int) -> int:
        return len(host.run("ip", f"-{version}", "route", "show", "proto", "179").splitlines())
    wait_equal(lambda: (in_kernel(4), in_kernel(6)), (IPV4_ROUTES, IPV6_HOPS * IPV6_EACH))
    time.sleep(2)

    if pauses:
        kestrel.process.send_signal(signal.SIGSTOP)
    for value in (1, 0):
        host.run("sysctl", f"net.ipv6.conf.eth0.disable_ipv6={value}")
    host.ip(f"address add {host.ipv6}/64 dev eth0")
    kestrel.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    kestrel.assert_never_reset(server)
    print(kestrel.summary())
    wait_equal(lambda: in_kernel(6), IPV6_HOPS * IPV6_EACH, patience=20)


CASES = [("fd00", True), ("fe80", False)]


@pytest.mark.parametrize("lead, pauses", CASES)
def test_inline_ipv6_routes_not_restored(network: Network, lead: str, pauses: bool) -> None:
    toggle_ipv6(network, 600, lead, pauses)


@pytest.mark.parametrize("lead, pauses", CASES)
def test_inline_ipv6_routes_not_restored_control(network: Network, lead: str, pauses: bool) -> None:
    toggle_ipv6(network, 1, lead, pauses)
