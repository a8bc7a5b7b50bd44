"""Other routers' captured messages. The expected values are those that tcpdump prints."""

from pathlib import Path

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.recordings import read_capture
from harness.router import AsPath
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

HOSTS = [f"{n}.{n}.{n}.{n}/32" for n in range(1, 6)]
LONG_PATH = (200, 1, 222222, 333333, 4294967290)


def greet(kestrel: Kestrel, speaker: Speaker, captured_open: bytes) -> None:
    connection = speaker.dial_until_greeted(kestrel)
    connection.send(captured_open)
    connection.expect(wire.KEEPALIVE)
    speaker.establish(connection)
    kestrel.wait_established(speaker)


def captured(routing_data: Path, name: str) -> list[bytes]:
    [messages] = read_capture(routing_data / "pcap" / name).values()
    return messages


@pytest.mark.parametrize("name, asn", [
    ("bgp-enhanced-route-refresh.pcapng", 65001),
    ("bgp-extended-optional-parameters-length.pcapng", 174)])
def test_an_open_full_of_capabilities_is_accepted(network: Network, routing_data: Path, name: str,
                                                  asn: int) -> None:
    kestrel = Kestrel(network, originate=["192.0.2.0/24"])
    speaker = Speaker(network, asn).attach(kestrel, "peer")
    kestrel.start()
    greet(kestrel, speaker, captured(routing_data, name)[0])
    wait_equal(speaker.routes, {"192.0.2.0/24": (64500,)})


@pytest.mark.parametrize("source, asn, four_byte, path", [
    ("1.0.2.1", 200, False, LONG_PATH), ("1.0.3.1", 2764334674, True, (2764334674, *LONG_PATH))])
def test_four_byte_paths_from_old_and_new_speakers(
        network: Network, routing_data: Path, source: str, asn: int, four_byte: bool,
        path: AsPath) -> None:
    messages = read_capture(routing_data / "pcap" / "bgp-4byte-asn.pcap")[source]
    announcement, withdrawal = [each for each in messages if each[18] == wire.UPDATE][:2]
    kestrel = Kestrel(network)
    speaker = Speaker(network, asn, four_byte=four_byte).attach(kestrel, "peer")
    kestrel.start()
    greet(kestrel, speaker, messages[0])

    speaker.send(announcement)
    wait_equal(kestrel.routes, dict.fromkeys(HOSTS, path))
    speaker.send(withdrawal)
    wait_equal(kestrel.routes, {})


def test_roles_and_otc(network: Network, routing_data: Path) -> None:
    streams = read_capture(routing_data / "pcap" / "bgp-role.pcapng")
    kestrel = Kestrel(network)
    customer = Speaker(network, 65002).attach(kestrel, "customer")
    provider = Speaker(network, 65001).attach(kestrel, "provider")
    start_with(kestrel, provider)
    greet(kestrel, customer, streams["192.168.10.17"][0])

    provider.send(b"".join(streams["192.168.10.124"]))

    wait_equal(lambda: len(customer.routes()), 11)
    route = customer.wait_route("200.200.200.200/32")
    assert (route.path, route.value(wire.OTC)) == ((64500, 65001, 65010), wire.u32(65001))


def test_large_communities_lose_only_their_duplicates(network: Network, routing_data: Path) -> None:
    kestrel = Kestrel(network)
    sender = Speaker(network, 65536).attach(kestrel, "customer")
    listener = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, sender, listener)

    sender.send(b"".join(captured(routing_data, "bgp-large-community.pcap")))

    most = 2**32 - 1
    for host, communities in {11: (65536, 1, 1), 12: (65536, 1, 1, 65536, 1, 2),
                              13: (65536, 1, 1, 65536, 1, 2, 65536, 1, 3),
                              15: (65536, 0, 1, 65536, 1, 0),
                              16: (65535, 1, 1, most, most, most)}.items():
        route = listener.wait_route(f"203.0.113.{host}/32")
        assert route.value(wire.LARGE_COMMUNITIES) == wire.u32(*communities)


def test_a_next_hop_with_a_link_local_half(network: Network, routing_data: Path) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 1, four_byte=False).attach(kestrel, "peer")
    start_with(kestrel, speaker)

    speaker.send(captured(routing_data, "mpbgp-linklocal-nexthop.pcap")[0])

    wait_equal(kestrel.routes, {"4:5::/64": (1,)})
    assert kestrel.query("show", "routes")[0]["next_hop"] == "dead:beef::1"


@pytest.mark.parametrize("index", [0, 1], ids=["shutdown", "reset"])
def test_a_shutdown_message_reaches_the_operator(network: Network, routing_data: Path,
                                                 index: int) -> None:
    streams = read_capture(routing_data / "pcap" / "bgp-shutdown-communication.pcapng")
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, speaker)

    speaker.send([message for stream in streams.values() for message in stream][index])

    wait_for(lambda: "This is a test of the shutdown" in str(kestrel.neighbor(speaker)), "the text")
