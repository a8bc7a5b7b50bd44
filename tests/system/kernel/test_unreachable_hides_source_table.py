"""Our `unreachable` routes must not hide a later table that a rule picks by source or mark."""

import socket

import pytest

from harness.border import Border
from harness.kernel import kernel_prefixes
from harness.network import Host, Network
from harness.waiting import wait_for

MANAGEMENT, OWN = "172.20.0.5", "203.0.113.0/24"


def arrives(sender: Host, receiver: Host, address: str) -> bool:
    with receiver.entered():
        sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with sink, sender.entered(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        sink.bind((address, 9))
        sink.settimeout(2)
        udp.bind((MANAGEMENT, 0))
        try:
            udp.sendto(b"probe", (address, 9))
            return sink.recv(16) == b"probe"
        except OSError as error:
            print(error)
            return False


def play(network: Network, dead_end: str, selector: str) -> None:
    """Main's routes come first, and the management address has a table of its own for the rest."""
    border = Border(network)
    gateway = network.host()
    target, routed = ("198.18.0.1", "default") if dead_end == "default" else ("203.0.113.7", OWN)
    gateway.ip("address add 172.20.0.1/24 dev eth0", f"address add {target}/32 dev lo")
    border.host.ip(f"address add {MANAGEMENT}/24 dev eth0",
                   f"route add {routed} via 172.20.0.1 table 200",
                   "rule add pref 100 lookup main suppress_prefixlength 0",
                   f"rule add pref 200 {selector} lookup 200")
    assert arrives(border.host, gateway, target)  # before Kestrel starts
    if dead_end == "default":
        border.kestrel.neighbors[2]["default_route"] = True
    else:
        border.kestrel.settings["originate"] = [OWN]
    border.start()
    if dead_end == "default":
        border.customer.wait_route("0.0.0.0/0")
    else:
        wait_for(lambda: kernel_prefixes(border.host), "Kestrel's route")
    border.kestrel.wait_settled()
    print(border.host.run("ip", "route"))
    assert arrives(border.host, gateway, target)


@pytest.mark.parametrize("dead_end", ["default", "own prefix"])
def test_unreachable_hides_source_table(network: Network, dead_end: str) -> None:
    play(network, dead_end, f"from {MANAGEMENT}")


@pytest.mark.parametrize("dead_end", ["default", "own prefix"])
def test_unreachable_hides_source_table_control(network: Network, dead_end: str) -> None:
    play(network, dead_end, "from all")
