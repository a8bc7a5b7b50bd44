"""At a memory limit only the neighbor, file, cache or client that brings too much pays for it."""

import contextlib
import resource
import socket
import threading
import time

import pytest

from harness import catalogs, tables, wire
from harness.control import RawClient
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.memory

MIB = 1 << 20
LIMIT = ["prlimit", f"--data={64 * MIB}"]
OUT_OF_RESOURCES = (6, 8)


def start_beside_a_feed(network: Network, kestrel: Kestrel) -> Speaker:
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.start(LIMIT)
    feed.connect(kestrel)
    feed.send(tables.announcements(feed, range(50_000)))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], 50_000)
    return feed


def assert_unharmed(kestrel: Kestrel, feed: Speaker) -> None:
    feed.send(tables.announcements(feed, range(50_000, 70_000)))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], 70_000)
    kestrel.assert_never_reset(feed)


def bring_too_much(greedy: Speaker) -> None:
    filler = list(range(1000, 1250))
    with contextlib.suppress(OSError):
        for index in range(200_000, 600_000):
            if greedy.session.ended.is_set():
                break
            greedy.announce(tables.prefix(index), path=[greedy.asn, index, *filler])
    assert greedy.wait_notification() == OUT_OF_RESOURCES


@pytest.mark.parametrize("command", ["reload", "plan"])
@pytest.mark.parametrize("count", [2_000_000, 4_000_000])
def test_a_file_that_does_not_fit_is_refused(network: Network, command: str, count: int) -> None:
    kestrel = Kestrel(network)
    feed = start_beside_a_feed(network, kestrel)
    kestrel.host.write("prefixes", "".join(
        f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24\n" for n in range(count)))
    kestrel.settings["originate_file"] = "prefixes"
    kestrel.write_config()

    assert "not enough memory" in kestrel.attempt(command).stderr
    assert_unharmed(kestrel, feed)


def test_rules_that_make_a_table_too_large_cost_only_that_neighbor(network: Network) -> None:
    kestrel = Kestrel(network)
    other = Speaker(network, 64502).attach(kestrel, "peer")
    feed = start_beside_a_feed(network, kestrel)
    other.connect(kestrel)
    other.send(tables.announcements(other, range(100_000), per_set=1))
    kestrel.wait_settled()
    kestrel.neighbors[0]["import"] = "tag"
    kestrel.more_config = "[[policy.tag]]\nadd_communities = " + repr(
        [f"1:{n}" for n in range(400)])

    kestrel.reload("--force")

    assert other.wait_notification() == OUT_OF_RESOURCES
    assert_unharmed(kestrel, feed)


def serve_records(listener: socket.socket, count: int) -> None:
    records = b"".join(bytes([1, 4, 0, 0, 0, 0, 0, 20, 1, 32, 32, 0]) + wire.u32(n, 7)
                       for n in range(count))
    with contextlib.suppress(OSError), listener.accept()[0] as connection:
        connection.sendall(bytes([1, 3, 0, 9, 0, 0, 0, 8]) + records
                           + bytes([1, 7, 0, 9]) + wire.u32(24, 1, 3600, 600, 7200))
        while connection.recv(100):
            pass


@pytest.mark.parametrize("count", [1_000_000, 3_000_000], ids=["to-index", "to-receive"])
def test_a_cache_whose_records_do_not_fit_is_cut_off(network: Network, count: int) -> None:
    kestrel = Kestrel(network)
    feed = start_beside_a_feed(network, kestrel)
    with kestrel.host.entered():
        listener = network.enter_context(socket.create_server(("127.0.0.1", 323)))
    threading.Thread(target=serve_records, args=(listener, count), daemon=True).start()
    kestrel.more_config = "[rpki]\ncaches = '127.0.0.1'"

    kestrel.reload()

    wait_for(lambda: "not enough memory for its records" in kestrel.log(), "the refusal")
    assert kestrel.query("show", "rpki")[0]["records"] == 0
    assert_unharmed(kestrel, feed)


def test_large_requests_cost_only_their_clients(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = start_beside_a_feed(network, kestrel)

    clients = [RawClient(kestrel, b" " * (4 * MIB - 1)) for _ in range(40)]

    assert "not enough memory" in clients[-1].refusal()
    for client in clients:
        client.close()
    assert_unharmed(kestrel, feed)


def test_announcements_that_do_not_fit_are_refused(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider", families="ipv6")
    kestrel.start(["prlimit", f"--data={40 * MIB}"])
    feed.connect(kestrel)
    communities = [f"1:2:{number}" for number in range(240)]

    def refusal(index: int) -> str:
        client = RawClient.asking(kestrel, "announce", tables.prefix(index), f"9:9:{index}",
                                  *communities)
        list(client.output())
        client.close()
        assert client.ending, "the daemon has died"
        return client.ending[1]

    assert "not enough memory" in next(filter(None, map(refusal, range(20_000))))
    assert refusal(0) == ""
    kestrel.assert_never_reset(feed)


def test_a_limit_that_is_set_later_counts(network: Network) -> None:
    kestrel = Kestrel(network)
    greedy = Speaker(network, 64502).attach(kestrel, "peer")
    kestrel.start()
    resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (128 * MIB, 128 * MIB))
    time.sleep(1.5)
    greedy.connect(kestrel)
    bring_too_much(greedy)


def test_a_greedy_neighbor_that_returns_is_closed_each_time(network: Network) -> None:
    kestrel = Kestrel(network)
    greedy = Speaker(network, 64502).attach(kestrel, "peer")
    feed = start_beside_a_feed(network, kestrel)
    for _ in range(12):
        greedy.connect(kestrel)
        bring_too_much(greedy)
        kestrel.reload()
        kestrel.ctl("enable", greedy.address)
    assert_unharmed(kestrel, feed)


def labelled_catalog(number: int) -> bytes:
    listed = b"\1" + wire.u16(4096)
    for first in range(number * 100_000, number * 100_000 + 4096, 64):
        entries = range(first, first + 64)
        listed += b"\xff" * 8 + wire.nlri(map(tables.prefix, entries))
        listed += b"".join(b"\1" + wire.u16(100 + number, entry % 4096) for entry in entries)
    return listed


def test_one_catalog_message_cannot_outrun_the_guard(network: Network) -> None:
    """Its one head becomes an offer for each of 65,536 labels."""
    numbers = range(1, 17)
    kestrel = Kestrel(network)
    crafty = Speaker(network, 64502, extended_messages=True).attach(kestrel, "peer",
                                                                    **{"import": "scrub"})
    crafty.capabilities += catalogs.CAPABILITY
    kestrel.more_config = '[[policy.scrub]]\nremove_communities = ["*:*"]\n'
    feed = start_beside_a_feed(network, kestrel)
    crafty.connect(kestrel)
    for number in numbers:
        listed = labelled_catalog(number)
        crafty.send(catalogs.message(catalogs.name(number, listed) + catalogs.body(number, listed)))
    path = catalogs.path(crafty.announcement(["0.0.0.0/0"], more={99: bytes(900)})[19:])

    crafty.send(catalogs.message(path + b"".join(map(catalogs.announce, numbers))))

    assert crafty.wait_notification() == OUT_OF_RESOURCES
    assert_unharmed(kestrel, feed)


def test_the_memory_of_a_few_large_routes_is_given_back(network: Network) -> None:
    kestrel = Kestrel(network)
    peer = Speaker(network, 64501, extended_messages=True).attach(kestrel, "peer")
    kestrel.start()
    peer.connect(kestrel)
    for index in range(1000):
        peer.announce(tables.prefix(index), path=[peer.asn, 1 + index], more={99: bytes(60_000)})
    wait_equal(lambda: kestrel.neighbor(peer)["received"], 1000)
    assert kestrel.memory_kib() > 50_000

    peer.disconnect()

    wait_for(lambda: kestrel.memory_kib() < 15_000, "memory to be given back")
