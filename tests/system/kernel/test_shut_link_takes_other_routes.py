"""Shutting one neighbor's link must cost no other route, though a wide static covers it."""

import time

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.traffic import doors_taken, make_router
from harness.waiting import wait_equal


def take_down(cable: Cable, how: str) -> None:
    if how == "carrier":
        cable.near.host.run("sysctl", "-qw", "net.ipv4.conf.all.ignore_routes_with_linkdown=1")
    (cable.far if how == "carrier" else cable.near).set_up(False)
    time.sleep(3)


def join(cable: Cable, ours: Kestrel, other: Kestrel, relationship: str) -> None:
    mirror = {"customer": "provider", "provider": "customer", "peer": "peer"}[relationship]
    ours.neighbors.append(
        {"address": cable.far.ipv4, "asn": other.asn, "relationship": relationship})
    other.neighbors.append({"address": cable.near.ipv4, "asn": ours.asn, "relationship": mirror})


def backup(network: Network, how: str, static: str) -> None:
    """A site has two links, of which the first is numbered from the site's block."""
    block = "192.168.0.0/23"
    ours, site = Kestrel(network, 64500), Kestrel(network, 64501, originate=[block])
    cables = [Cable(number, ours.host, site.host) for number in (1, 2)]
    for cable in cables:
        join(cable, ours, site, "customer")
    make_router(site.host, "192.168.0.0/24")
    ours.host.ip(f"route add {static} via 10.0.0.99")  # management
    ours.more_config = "[fib]\n"
    ours.start()
    site.start()
    doors = {cable.far.name: (site.host, cable.far.name) for cable in cables}
    wait_equal(lambda: doors_taken(ours.host, block, doors), ({"cable1"}, 0), 20)
    wait_equal(lambda: len(ours.query("show", "route", block)), 2)
    take_down(cables[0], how)
    wait_equal(lambda: doors_taken(ours.host, block, doors), ({"cable2"}, 0), 62)


@pytest.mark.parametrize("how", ["shutdown", "carrier"])
def test_backup_is_refused(network: Network, how: str) -> None:
    backup(network, how, "192.168.0.0/16")


@pytest.mark.parametrize("how", ["shutdown", "carrier"])
def test_backup_is_refused_control(network: Network, how: str) -> None:
    backup(network, how, "default")


def own_prefix(network: Network, how: str, cable_number: int) -> None:
    """Our block is routed to the core, and we announce a part. Cable 1 is numbered from it."""
    block, own = "192.168.0.0/22", "192.168.3.0/24"
    ours, peer = Kestrel(network, 64500, originate=[own]), Kestrel(network, 64501)
    core = network.host()
    make_router(core, own)
    cable = Cable(cable_number, ours.host, peer.host)
    join(cable, ours, peer, "peer")
    ours.host.ip(f"route add {block} via {core.ipv4}")
    ours.more_config = "[fib]\n"
    ours.start()
    peer.start()
    doors = {"core": (core, "eth0")}
    wait_equal(lambda: own in peer.routes(), True)
    assert doors_taken(ours.host, own, doors) == ({"core"}, 0)
    take_down(cable, how)
    wait_equal(lambda: doors_taken(ours.host, own, doors), ({"core"}, 0), 62)


@pytest.mark.parametrize("how", ["shutdown", "carrier"])
def test_own_prefix_is_discarded(network: Network, how: str) -> None:
    own_prefix(network, how, 1)


@pytest.mark.parametrize("how", ["shutdown", "carrier"])
def test_own_prefix_is_discarded_control(network: Network, how: str) -> None:
    own_prefix(network, how, 9)
