"""A route server that was set up from the member list, as docs/member-list.md says."""

import itertools
import json
import socket

import pytest

from harness import wire
from harness.examples import start_example
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.member_list import Registry, member
from harness.network import Network
from harness.packets import serve, who_answers
from harness.peers import Bird, Frr, OpenBgpd, Peer
from harness.router import AsPath
from harness.speaker import BGP_PORT, Connection
from harness.waiting import wait_equal


def convert(registry: Registry, members: list[dict[str, object]], *options: str) -> None:
    export = registry.host.write("members.json", json.dumps({"member_list": members}))
    result = registry.convert(export, *options)
    assert result.returncode == 0 and not result.stderr, result.stderr


@pytest.mark.parametrize("version", [4, 6])
def test_members_of_four_makes_exchange_packets(network: Network, version: int) -> None:
    def address(asn: int, host: int) -> str:
        return f"11.0.{asn % 100}.{host}" if version == 4 else f"2a00:0:{asn % 100}::{host or ''}"

    def prefix(asn: int) -> str:
        return address(asn, 0) + ("/24" if version == 4 else "/48")

    server = Kestrel(network)
    bird = Bird(network, 64511, version)
    bird.writes_kernel = True
    openbgpd = OpenBgpd(network, 64513, version, "enforce neighbor-as no")
    peers = [bird, Frr(network, 64512, version), openbgpd]
    kestrel = Kestrel(network, 64514, originate=[prefix(64514)])
    clients: list[Peer | Kestrel] = [*peers, kestrel]
    registry = Registry(server.host, {client.asn: [prefix(client.asn)] for client in clients})
    members = [member(client.asn, client.host.address(version)) for client in clients]
    convert(registry, members)
    start_example(server, "route-server/kestrel.toml", {"[rpki]": "[fib]\n[rpki]"})
    kestrel.add_neighbor(server, "route-server", address=server.host.address(version))
    kestrel.more_config = "[fib]"
    kestrel.start()
    for peer in peers:
        peer.start(server)
        peer.announce(prefix(peer.asn))
    for client in clients:
        serve(client.host, address(client.asn, 1), str(client.asn))

    def reach(source: Peer | Kestrel, asn: int) -> tuple[str | None, AsPath | None]:
        if source is openbgpd:
            openbgpd.copy_to_kernel()
        return who_answers(source.host, address(asn, 1)), source.routes().get(prefix(asn))

    for source, target in itertools.permutations(clients, 2):
        wait_equal(lambda: reach(source, target.asn), (str(target.asn), (target.asn,)))
    assert kernel_prefixes(server.host) == set()  # so no packet went through the server

    # A new prefix is reached only once it is registered.
    serve(bird.host, address(64520, 1), "new")
    bird.announce(prefix(64520))
    wait_equal(lambda: (server.neighbor(bird)["received"], server.neighbor(bird)["accepted"]),
               (2, 1))
    assert reach(kestrel, 64520) == (None, None)
    registry.routes[bird.asn].append(prefix(64520))
    convert(registry, members)
    server.ctl("reload")
    for source in clients[1:]:
        wait_equal(lambda: reach(source, 64520), ("new", (bird.asn,)))


def test_a_reload_with_600_members_resets_nobody(network: Network) -> None:
    def address(asn: int) -> str:
        return f"10.9.{asn // 250}.{asn % 250 + 1}"

    def prefix(asn: int, first_byte: int) -> str:
        return f"{first_byte}.{asn // 256}.{asn % 256}.0/24"

    def write_members(asns: range, first_bytes: list[int], name: str) -> None:
        lists = server.host.folder / "members" / "lists"
        lists.mkdir(parents=True, exist_ok=True)
        for asn in asns:
            (lists / f"AS{asn}-ipv4-origins.json").write_text(json.dumps({"NN": [asn]}))
            (lists / f"AS{asn}-ipv4-prefixes.json").write_text(json.dumps(
                {"NN": [{"prefix": prefix(asn, byte), "exact": True} for byte in first_bytes]}))
        convert(registry, [member(asn, address(asn), name=name, max_prefix=10 * len(first_bytes))
                           for asn in asns], "--no-fetch")

    def sessions() -> dict[int, tuple[int, int, int]]:
        return {each["asn"]: (each["established_count"], each["accepted"], each["advertised"])
                for each in server.query("show", "neighbors") if each["state"] == "established"}

    server, crowd = Kestrel(network), network.host()
    crowd.ip("route add local 10.9.0.0/16 dev lo")
    server.host.ip(f"route add 10.9.0.0/16 via {crowd.ipv4}")
    registry = Registry(server.host, {})
    before, after = range(1000, 1600), range(1001, 1601)
    write_members(before, [11], "old name")
    # The members send no keepalives.
    start_example(server, "route-server/kestrel.toml", {"passive": "hold_time = 3600\npassive"})
    for asn in before:
        with crowd.entered():
            connection = Connection(socket.create_connection(
                (server.address, BGP_PORT), source_address=(address(asn), 0)), crowd)
        connection.send(wire.open_message(asn, 3600, address(asn), b""))
        connection.expect(wire.OPEN)
        attributes = {wire.ORIGIN: b"\0", wire.AS_PATH: wire.segments([asn], False),
                      wire.NEXT_HOP: wire.packed(address(asn))}
        connection.send(wire.message(wire.KEEPALIVE) + wire.update(
            b"".join(wire.attribute(*item) for item in attributes.items()),
            wire.nlri([prefix(asn, byte) for byte in (11, 12, 13)])))
    wait_equal(sessions, dict.fromkeys(before, (1, 1, 599)))

    write_members(after, [12, 13], "new name")
    server.ctl("reload")

    wait_equal(sessions, dict.fromkeys(range(1001, 1600), (1, 2, 2 * 598)))
    assert sorted(each["asn"] for each in server.query("show", "neighbors")) == list(after)
