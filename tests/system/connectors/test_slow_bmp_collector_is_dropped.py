"""A BMP collector that reads all the time, but only 3 kB a second, stays connected."""

import socket
import time

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for


def feed_a_table(network: Network, collector: Host) -> tuple[Kestrel, socket.socket]:
    with collector.entered():
        listener = network.enter_context(socket.create_server((collector.ipv4, 1790)))
    kestrel = Kestrel(network)
    kestrel.more_config = f'[bmp]\ncollectors = "{collector.ipv4}:1790"'
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.send(tables.announcements(provider, range(100_000), per_set=2))
    return kestrel, network.enter_context(listener.accept()[0])


def is_dropped(network: Network, bytes_per_second: int) -> bool:
    kestrel, connection = feed_a_table(network, network.host())
    end = time.monotonic() + 75
    while time.monotonic() < end and "timed out" not in kestrel.log():
        connection.recv(bytes_per_second // 10, socket.MSG_WAITALL)
        time.sleep(0.1)
    return "timed out" in kestrel.log()


def test_a_collector_that_reads_stays_connected(network: Network) -> None:
    assert not is_dropped(network, 3000)


def test_a_collector_that_reads_stays_connected_control(network: Network) -> None:
    assert not is_dropped(network, 30_000)


def test_one_that_vanishes_behind_a_closed_window_is_noticed(network: Network) -> None:
    collector = network.host()
    kestrel, _ = feed_a_table(network, collector)
    time.sleep(30)  # by default, Linux's probes are now half a minute apart
    with dropping(collector, "tcp dport 1790"):
        wait_for(lambda: "timed out" in kestrel.log(), "the loss", patience=60)
