"""Segments are no larger than `tcp_mss`, or else a jumbo frame's, whichever end dialled."""

import os
import re
from pathlib import Path

import pytest

from harness import tables, wire
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.speaker import Connection, Speaker, start_with
from harness.waiting import wait_equal

TIMESTAMPS = 12


def segment_size(host: Host, other: Host) -> int:
    figures = host.run("ss", "-Htni", "state", "established", "dst", other.ipv4)
    return int(re.findall(r" mss:(\d+)", figures)[0]) + TIMESTAMPS


@pytest.mark.parametrize("neighbor_dials", [True, False])
def test_a_jumbo_frame_is_the_most(network: Network, neighbor_dials: bool) -> None:
    kestrel, speaker = Kestrel(network), Speaker(network, 64501)
    for host in (kestrel.host, speaker.host):
        host.ip("link set eth0 mtu 60000")
    network.switch.ip("link set port1 mtu 60000", "link set port2 mtu 60000")
    if neighbor_dials:
        start_with(kestrel, speaker.attach(kestrel, "peer"))
    else:
        kestrel.add_neighbor(speaker, "peer")
        listener = speaker.listen()
        kestrel.start()
        Connection(listener.accept()[0], speaker.host).expect(wire.OPEN)
    assert segment_size(kestrel.host, speaker.host) == 9176


@pytest.mark.parametrize("passive", [True, False])
def test_tables_cross_a_path_that_drops_large_packets(network: Network, passive: bool) -> None:
    near = Kestrel(network, originate=list(map(tables.prefix, range(2000))))
    far = Kestrel(network, 64501, originate=list(map(tables.prefix, range(2000, 4000))))
    near.add_neighbor(far, "peer", tcp_mss=1200, passive=passive, route_groups=False)
    far.add_neighbor(near, "peer", passive=not passive)
    with dropping(near.host, "meta length > 1240"), dropping(far.host, "meta length > 1240"):
        for router in near, far:
            router.host.ip("link set eth0 gso_max_segs 1")
            router.start()
        for router in near, far:
            wait_equal(lambda: router.summary()["routes"], 4000)


def test_each_caller_has_its_own_size_through_reloads(network: Network) -> None:
    kestrel = Kestrel(network)
    callers = [Speaker(network, 64501) for _ in range(4)]
    kestrel.neighbors.append(
        {"range": "10.0.0.0/24", "asn": 64501, "relationship": "peer", "tcp_mss": 1100})
    callers[1].attach(kestrel, "peer")
    callers[2].attach(kestrel, "peer", tcp_mss=1200)
    start_with(kestrel, *callers)

    def assert_sizes(*sizes: int) -> None:
        assert tuple(segment_size(kestrel.host, caller.host) for caller in callers) == sizes
        assert tuple(segment_size(caller.host, kestrel.host) for caller in callers) == sizes
    assert_sizes(1100, 1460, 1200, 1100)

    del kestrel.neighbors[0]["tcp_mss"]
    kestrel.neighbors[1]["tcp_mss"] = 1000
    kestrel.write_config()
    assert "changed: tcp_mss" in kestrel.attempt("plan").stdout
    kestrel.reload()
    for caller in callers[0], callers[1], callers[3]:
        caller.wait_notification()
        caller.disconnect()
        caller.connect(kestrel)
    assert_sizes(1460, 1000, 1200, 1460)
    kestrel.assert_never_reset(callers[2])


@pytest.mark.parametrize("address, runs", [("192.168.{}.{}", 500),
                                           ("fd00:1:ffff:1:ffff:1:fff{}:{}", 120)])
def test_the_most_runs_fit_an_older_kernel(network: Network, address: str, runs: int) -> None:
    kestrel = Kestrel(network)
    with kestrel.host.entered():
        if os.access(room := Path("/proc/sys/net/core/optmem_max"), os.W_OK):
            room.write_text("20480")
    kestrel.neighbors = [{"address": address.format(*divmod(index, 200)), "asn": 64501,
                          "relationship": "peer", "passive": True, "tcp_mss": 1200 + index % 2}
                         for index in range(runs)]
    kestrel.start()
    assert kestrel.summary()["neighbors"] == runs


def test_a_size_that_a_reload_adds_reaches_the_only_caller(network: Network) -> None:
    kestrel = Kestrel(network)
    caller = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    kestrel.neighbors[0]["tcp_mss"] = 1200
    kestrel.reload()
    caller.connect(kestrel)
    assert segment_size(kestrel.host, caller.host) == 1200
    assert segment_size(caller.host, kestrel.host) == 1200
