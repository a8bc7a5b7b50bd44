"""Draining a customer that has another way in loses no packet.

        top ----------+
         |            |
   provider (BIRD)    |
         |            |
         us - peer - other
         |            |
         +- customer -+   (the link to `other` is the backup, and prepended)
"""

import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.router import Router
from harness.traffic import make_router
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

PREFIXES = [f"11.{index // 256}.{index % 256}.0/24" for index in range(10_000)]
HONORS_DRAINS = ("import filter {{ bgp_local_pref = {};"  # RFC 8326
                 " if (65535, 0) ~ bgp_community then bgp_local_pref = 0; accept; }};"
                 " next hop self; ")


def udp(host: Host) -> socket.socket:
    with host.entered():
        return host.cleanup.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))


def unroutable(host: Host) -> int:
    """The packets that this host could not forward for lack of a route."""
    with host.entered():
        lines = Path("/proc/thread-self/net/netstat").read_text().splitlines()
    names, counts = (line.split() for line in lines if line.startswith("IpExt"))
    return int(counts[names.index("InNoRoutes")])


def lost_in_a_drain(network: Network, we_have_a_backup: bool) -> int:
    top, us, other = (Kestrel(network, asn) for asn in (64501, 64503, 64504))
    provider = Router(network, 64502)  # BIRD
    customer = Kestrel(network, 64505, originate=PREFIXES)
    top.add_neighbor(provider, "customer")
    us.add_neighbor(provider, "provider")
    for upper, lower in ((top, other), (us, customer), (other, customer)):
        upper.add_neighbor(lower, "customer")
        lower.add_neighbor(upper, "provider")
    customer.neighbors[1]["export"] = "backup"
    customer.more_config = "[[policy.backup]]\nprepend = 3\n"
    if we_have_a_backup:
        us.add_neighbor(other, "peer")
        other.add_neighbor(us, "peer")
    make_router(customer.host, "11.0.0.0/8")
    customer.start()
    make_router(provider.host)
    start_bird(provider.host, bird_config(provider.host, "".join([
        "protocol kernel { ipv4 { export all; }; }\n",
        bird_session(provider.asn, top.address, top.asn, QUICK_RETRIES,
                     ipv4=HONORS_DRAINS.format(100) + 'export where proto = "below";'),
        bird_session(provider.asn, us.address, us.asn, QUICK_RETRIES, name="below",
                     ipv4=HONORS_DRAINS.format(300) + "export all;")])))
    for router in (top, us, other):
        make_router(router.host)
        router.more_config = "[fib]\n"
        router.start()
    for router in (top, us, other):
        router.ctl("wait", "established")
    time.sleep(5)
    wait_equal(lambda: set(top.routes().values()), {(64502, 64503, 64505)})
    wait_equal(lambda: len(kernel_prefixes(top.host)), len(PREFIXES))

    sink, source = udp(customer.host), udp(top.host)
    sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    sink.bind(("", 9))
    sink.settimeout(1)
    arrived: set[bytes] = set()

    def receive() -> None:
        try:
            while True:
                arrived.add(sink.recv(16))
        except TimeoutError:
            return
    receiver = threading.Thread(target=receive)
    receiver.start()
    drain, sent = None, 0
    while drain is None or drain.poll() is None:
        if sent == 1000:
            drain = subprocess.Popen([KESTRELCTL, "--socket", us.socket, "drain", "--wait", "3",
                                      customer.address], stdout=subprocess.DEVNULL)
        address = PREFIXES[sent * 997 % len(PREFIXES)].replace("0/24", "1")
        source.sendto(b"%d" % sent, (address, 9))
        sent += 1
        time.sleep(0.0002)
    receiver.join()
    assert drain.returncode == 0 and gateway_to(top.host, "11.0.0.1") == other.address
    print(f"{sent} sent, {len(arrived)} arrived; {unroutable(provider.host)} had no route at the "
          f"provider, {unroutable(us.host)} at our router")
    return sent - len(arrived)


def test_drain_of_a_customer_loses_packets(network: Network) -> None:
    assert lost_in_a_drain(network, True) == 0


def test_drain_of_a_customer_loses_packets_control(network: Network) -> None:
    assert lost_in_a_drain(network, False) == 0
