"""Ways to treat an own prefix inside a wider route, tried with real packets and no daemon.

Run it as a system test: PYTHONPATH=tests/system pytest -p conftest -s THIS_FILE
"""

import itertools
import socket
import time

from harness.cable import Cable
from harness.network import Network
from harness.traffic import doors_taken, make_router

OWN, USED, UNUSED, WIDER = "198.51.100.0/24", "198.51.100.0/25", "198.51.100.200", "198.51.0.0/16"
RULES = {"follow": [], "discard": [f"route add unreachable {OWN}"],
         "split horizon": [f"rule add iif {{link}} to {OWN} unreachable"]}


def try_rule(network: Network, gateway_is: str, rule: str) -> str:
    ours, gateway, outside = (network.host() for _ in range(3))
    inner, outer = Cable(1, ours, gateway), Cable(2, ours, outside)
    is_one_armed = gateway_is == "firewall on the provider's link"
    link, way, back, entry = (("eth0", gateway.ipv4, ours.ipv4, ours.ipv4) if is_one_armed else
                              ("cable1", inner.far.ipv4, inner.near.ipv4, outer.near.ipv4))
    is_firewall = gateway_is.startswith("firewall")
    for host in (ours, gateway, outside):
        make_router(host, *[USED] * (host is gateway and is_firewall))
        host.run("sysctl", "-qw", "net.ipv4.conf.all.send_redirects=0",
                 "net.ipv4.conf.eth0.send_redirects=0", "net.ipv4.conf.all.accept_local=1")
    ours.ip(f"route add {WIDER} via {way}", *(line.format(link=link) for line in RULES[rule]))
    gateway.ip(f"route add default via {outside.ipv4 if 'another' in gateway_is else back}")
    outside.ip(f"route add {OWN} via {entry}")
    lost = doors_taken(outside, USED, {"door": (gateway, link)})[1] if is_firewall else "-"

    def forwarded() -> int:
        return int(ours.run("nstat", "-asz", "IpForwDatagrams").split()[2])
    before = forwarded()
    with outside.entered(), socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.sendto(b"", (UNUSED, 9))
    time.sleep(0.3)
    return f"lost of 64 for used space: {lost}; turns of one for unused: {forwarded() - before}"


def test_each_rule_in_each_network(network: Network) -> None:
    for case in itertools.product(("firewall", "firewall on the provider's link", "peer",
                                   "peer that returns it by another provider"), RULES):
        print(*case, try_rule(network, *case), sep=" | ")
