"""tshark shows route groups with the dissector from packaging/wireshark."""

import signal
import struct
from pathlib import Path

import pytest

from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.paths import REPOSITORY
from harness.waiting import PATIENCE, wait_equal, wait_for

DISSECTOR = REPOSITORY / "packaging" / "wireshark" / "route-groups.lua"
DEFINE, ANNOUNCE, WITHDRAW = 1, 2, 3
# Group 7 gets 1.0.0.0/8 at place 0, and 2.0.0.0/8 with the label 100:7 at place 63.
DEFINITION = "01 00000007 8000000000000001 01 8000000000000000 0004 0801 0802 01 00640007"


def tshark(host: Host, capture: Path, *options: str) -> str:
    return host.run("tshark", "-X", f"lua_script:{DISSECTOR}", "-r", capture, *options)


def values(host: Host, capture: Path, field: str, where: str = "krg") -> list[str]:
    lines = tshark(host, capture, "-Y", where, "-T", "fields", "-e", field).splitlines()
    return [value for line in lines for value in line.split(",") if value]


def capture_of(host: Host, *bodies: str) -> Path:
    """A packet for each message, but for its first byte, which goes ahead."""
    dump = ""
    for body in map(bytes.fromhex, bodies):
        rest = b"\xff" * 15 + struct.pack("!HB", 19 + len(body), 240) + body
        dump += f"0000 ff\n0000 {rest.hex(' ')}\n"
    capture = host.folder / "written.pcap"
    host.run("text2pcap", "-T", "1000,179", host.write("dump.txt", dump), capture)
    return capture


def test_tshark_shows_what_two_daemons_say_by_group(network: Network) -> None:
    origin, customer = Kestrel(network, 64500, originate_file="own.txt"), Kestrel(network, 64501)
    origin.add_neighbor(customer, "customer", passive=True)
    customer.add_neighbor(origin, "provider", max_prefixes=50_000)
    labelled = {f"1.{n // 256}.{n % 256}.0/24" for n in range(3_000)}
    bare = {f"2001:db8:{n:x}::/48" for n in range(1, 3_000)}
    origin.host.write("own.txt", "\n".join([*(f"{prefix} 100:7" for prefix in labelled), *bare]))
    host, capture = customer.host, customer.host.folder / "session.pcapng"
    recorder = host.start(["dumpcap", "-i", "eth0", "-f", "tcp port 179", "-w", capture])
    wait_for(lambda: "File:" in host.log.read_text(), "the capture to begin")

    origin.start()
    customer.start()
    wait_equal(lambda: set(customer.routes()), labelled | bare)
    origin.host.write("own.txt", "\n".join(bare))
    origin.reload()
    wait_equal(lambda: set(customer.routes()), bare)
    origin.stop()
    wait_for(lambda: host.attempt("tshark", "-r", capture, "-Y", "bgp.type == 3").stdout,
             "the capture to hold the session's end")
    recorder.send_signal(signal.SIGINT)
    recorder.wait(PATIENCE)

    def prefixes(kind: int) -> set[str]:
        return set(values(host, capture, "krg.prefix", f"krg.kind == {kind}"))

    assert sorted(values(host, capture, "krg.limit")) == ["16000000", "50000"]
    assert prefixes(DEFINE) == prefixes(ANNOUNCE) == labelled | bare
    assert prefixes(WITHDRAW) >= labelled
    assert set(values(host, capture, "krg.label")) == {"100:7"}
    assert set(values(host, capture, "bgp.update.path_attribute.as_path_segment.as4")) == {"64500"}
    assert not tshark(host, capture, "-Y", "krg.malformed or _ws.malformed or _ws.lua.error")


def test_a_reference_shows_the_prefixes_that_it_meant_at_the_time(network: Network) -> None:
    host = network.host()
    specimen = "0019 0000 0014 40010100 400206020100000009 4003040a000001 00"
    capture = capture_of(
        host, DEFINITION, f"02 01 {specimen} 00000007 8000000000000000",
        "04 00000007 0000000000000001",
        "01 00000007 0000000000000005 02 0000000000000000 0004 102001 00",
        "03 00000007 0000000000000003")

    lines = tshark(host, capture, "-2", "-Y", "krg", "-T", "fields", "-e", "_ws.col.Info",
                   "-e", "krg.prefix", "-e", "krg.label").splitlines()

    assert [line.split() for line in lines] == [
        ["DEFINE", "Message", "1.0.0.0/8,2.0.0.0/8", "100:7"],
        ["ANNOUNCE", "Message", "2.0.0.0/8", "100:7"],
        ["FORGET", "Message", "1.0.0.0/8"],
        ["DEFINE", "Message", "2001::/16,::/0"],
        ["WITHDRAW", "Message", "2001::/16"]]


@pytest.mark.parametrize("body, complaint", [
    ("09", "the kind is unknown"),
    ("03 00000007 0000000000000000", "the mask is zero"),
    (DEFINITION[:-2], "a field overruns its container")])
def test_a_malformed_message_is_marked(network: Network, body: str, complaint: str) -> None:
    host = network.host()
    assert values(host, capture_of(host, body), "_ws.expert.message") == [complaint]
