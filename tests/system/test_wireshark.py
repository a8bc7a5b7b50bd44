"""tshark shows catalogs with the dissector from packaging/wireshark."""

import signal
from pathlib import Path

import pytest

from harness import catalogs
from harness.catalogs import ALL_ENTRIES, ANNOUNCE, ANSWER, ASK, BODY, FORGET, WITHDRAW, record
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.paths import REPOSITORY
from harness.waiting import PATIENCE, wait_equal, wait_for

DISSECTOR = REPOSITORY / "packaging" / "wireshark" / "catalogs.lua"
# 1.0.0.0/8, and 2.0.0.0/8 with the label 100:7.
TWO = bytes.fromhex("01 0002 0000000000000002 0801 0802 01 00640007")
SPECIMEN = bytes.fromhex("0000 0014 40010100 400206020100000009 4003040a000001 00")
BLAME = bytes.fromhex("0a 00000009 01 0258")


def tshark(host: Host, capture: Path, *options: str) -> str:
    return host.run("tshark", "-X", f"lua_script:{DISSECTOR}", "-r", capture, *options)


def values(host: Host, capture: Path, field: str, where: str = "kcat") -> list[str]:
    lines = tshark(host, capture, "-Y", where, "-T", "fields", "-e", field).splitlines()
    return [value for line in lines for value in line.split(",") if value]


def capture_of(host: Host, *messages: bytes, replies: tuple[bytes, ...] = ()) -> Path:
    """A packet for each message, but for its first byte, which goes ahead."""
    dump = ""
    for direction, said in ("I", messages), ("O", replies):
        for records in said:
            rest = catalogs.message(records)[1:]
            dump += f"{direction} 0000 ff\n{direction} 0000 {rest.hex(' ')}\n"
    capture = host.folder / "written.pcap"
    host.run("text2pcap", "-D", "-T", "1000,179", host.write("dump.txt", dump), capture)
    return capture


def test_tshark_shows_what_two_daemons_say_by_name(network: Network) -> None:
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
        return set(values(host, capture, "kcat.prefix", f"kcat.kind == {kind}"))

    assert values(host, capture, "kcat.version") == ["3", "3"]
    assert prefixes(BODY) == prefixes(ANNOUNCE) == labelled | bare
    assert prefixes(WITHDRAW) >= labelled
    assert set(values(host, capture, "kcat.label")) == {"100:7"}
    assert set(values(host, capture, "bgp.update.path_attribute.as_path_segment.as4")) == {"64500"}
    assert not tshark(host, capture, "-Y", "kcat.malformed or _ws.malformed or _ws.lua.error")


def test_a_label_shows_its_tail(network: Network) -> None:
    host = network.host()
    body = bytes.fromhex("01 0001 0000000000000001 0801 04 00640007 ffffffff 00000009 fa56ea00")
    capture = capture_of(host, catalogs.name(7, body), catalogs.body(7, body))

    assert values(host, capture, "kcat.label") == ["100:7 tail 9 4200000000"]


def test_a_blame_shows_its_time(network: Network) -> None:
    host = network.host()

    assert values(host, capture_of(host, BLAME), "kcat.time") == ["600"]


def test_the_records_of_features_show_their_fields(network: Network) -> None:
    host = network.host()
    capture = capture_of(host, bytes.fromhex("10 0005 0060 01 18c00002"), bytes.fromhex("11 0006"),
                         bytes.fromhex("12 00000007 00000008 00000009 85"))

    for field, expected in (("serial", ["5", "6"]), ("distance", ["96"]), ("reporter", ["8"]),
                            ("prefix", ["192.0.2.0/24"]), ("asn", ["9"]), ("hops", ["5"]),
                            ("other_provider", ["1"])):
        assert values(host, capture, f"kcat.{field}") == expected


def test_a_marker_shows_its_stage_and_each_flag(network: Network) -> None:
    host = network.host()
    capture = capture_of(host, catalogs.marker(2, 7, 0b0011) + catalogs.marker(6, 0, 0b0101),
                         catalogs.marker(0, 1, 0))

    for field, expected in (("stage", "260"), ("crossed", "701"), ("losses", "110"),
                            ("abstains", "100"), ("outside", "010")):
        assert values(host, capture, f"kcat.{field}") == list(expected)


def test_a_sync_and_its_reply_show_their_serials(network: Network) -> None:
    host = network.host()
    capture = capture_of(host, record(catalogs.SYNC, 5), record(catalogs.SYNCED, 6))

    assert values(host, capture, "kcat.serial") == ["5", "6"]


def test_a_paths_number_leads_to_the_packet_that_defined_it(network: Network) -> None:
    host = network.host()
    use = catalogs.announce(7, path_number=5)
    capture = capture_of(
        host, catalogs.path(SPECIMEN, 5), use, catalogs.path(b"", 5), use,
        catalogs.path(SPECIMEN, 5), record(catalogs.WAIT, 5),
        replies=(record(ASK, 5), record(ANSWER, 5)))

    lines = tshark(host, capture, "-2", "-Y", "kcat.path == 5", "-T", "fields",
                   "-e", "frame.number", "-e", "kcat.path_frame").splitlines()

    assert [line.split() for line in lines] == [
        ["2"], ["4", "2"], ["6"], ["8"], ["10"], ["12", "10"], ["14", "10"], ["16"]]
    assert not tshark(host, capture, "-Y", "kcat.malformed or _ws.malformed or _ws.lua.error")


def test_a_set_shows_the_prefixes_that_it_meant_at_the_time(network: Network) -> None:
    host = network.host()
    ipv6 = bytes.fromhex("02 0002 0000000000000000 102001 102002")
    capture = capture_of(
        host, catalogs.name(7, TWO), catalogs.body(7, TWO),
        BLAME + catalogs.path(SPECIMEN)
        + catalogs.announce(7, bytes.fromhex("8001 0000000000000002")),
        record(FORGET, 7) + catalogs.name(7, ipv6) + catalogs.name(8, TWO), catalogs.body(7, ipv6),
        record(WITHDRAW, 7, bytes.fromhex("4001 0001")), record(WITHDRAW, 9, ALL_ENTRIES),
        record(WITHDRAW, 8, bytes.fromhex("0001 0000")), replies=(record(ASK, 0),))

    lines = tshark(host, capture, "-2", "-Y", "kcat", "-T", "fields", "-e", "_ws.col.Info",
                   "-e", "kcat.prefix", "-e", "kcat.label", "-e", "kcat.asn").splitlines()

    assert [line.split() for line in lines] == [
        ["NAME", "Message"],
        ["BODY", "Message", "1.0.0.0/8,2.0.0.0/8", "100:7"],
        ["BLAME,PATH,ANNOUNCE", "Message", "2.0.0.0/8", "100:7", "9"],
        ["FORGET,NAME", "Message"],
        ["BODY", "Message", "2001::/16,2002::/16"],
        ["WITHDRAW", "Message", "2001::/16"],
        ["WITHDRAW", "Message"],
        ["WITHDRAW", "Message", "1.0.0.0/8"],
        ["ASK", "Message"]]


@pytest.mark.parametrize("records, complaint", [
    (b"\xff", "the kind is unknown"),
    (record(WITHDRAW, 7, b"\xc0\0"), "the set's form is unknown"),
    (catalogs.body(7, TWO[:-1]), "a field overruns its container")])
def test_a_malformed_message_is_marked(network: Network, records: bytes, complaint: str) -> None:
    host = network.host()
    assert values(host, capture_of(host, records), "_ws.expert.message") == [complaint]
