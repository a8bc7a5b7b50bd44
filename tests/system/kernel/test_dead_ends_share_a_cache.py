"""Linux caches one fate for all IPv6 routes on an object, so each kind has its own."""

import os
import socket
import time

import pytest

from harness import wire
from harness.border import INSIDE6, PREFIX6, Border
from harness.kernel import kernel_prefixes
from harness.network import Host, Network
from harness.packets import forward_packets
from harness.waiting import wait_equal

OWN, UNUSED = "2001:db9::/32", "2001:db9::77"


def fate(client: Host, address: str) -> str:
    with client.entered():
        asking = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    with asking:
        asking.setsockopt(socket.IPPROTO_IPV6, 25, 1)  # IPV6_RECVERR
        asking.settimeout(1.5)
        asking.connect((address, 9))
        asking.send(b"?")
        try:
            asking.recv(9)
        except TimeoutError:
            return "silence"
        except OSError:
            time.sleep(1.1)  # ICMP is rate limited
    return "ICMP error"


@pytest.mark.parametrize("order", [(INSIDE6, UNUSED), (UNUSED, INSIDE6), (UNUSED,), (INSIDE6,)],
                         ids=["blackhole_first", "own_first", "control_own", "control_blackhole"])
def test_each_dead_end_keeps_its_kind(network: Network, order: tuple[str, ...]) -> None:
    border = Border(network)
    forward_packets(border.host)
    border.kestrel.settings["originate"] = [OWN]
    allowed = border.host.write("allowed.txt", f"{PREFIX6}\n")
    border.kestrel.neighbors[2].update(blackhole=True, allow_prefixes_file=str(allowed))
    border.start()
    border.customer.announce(f"{INSIDE6}/128", more={wire.COMMUNITIES: wire.u16(65535, 666)})
    wait_equal(lambda: kernel_prefixes(border.host), {OWN, INSIDE6})
    border.first.host.ip(f"route add ::/0 via {border.host.ipv6}")
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(processors)})  # the cache is per processor
    try:
        seen = [fate(border.first.host, address) for address in order]
    finally:
        os.sched_setaffinity(0, processors)
    assert seen == [{UNUSED: "ICMP error", INSIDE6: "silence"}[address] for address in order]
