"""When one next hop of a multipath route comes or goes, flows between the others do not move."""

import ipaddress
import select
import socket
from collections.abc import Callable, Sequence

import pytest

from harness.border import end_table
from harness.cable import Cable
from harness.graceful import GracefulSpeaker
from harness.kernel import gateways_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.traffic import PORT, make_router
from harness.upgrades import Upgradable
from harness.waiting import PATIENCE, wait_equal

SERVICES = ("198.18.0.0/16", "2001:db8:1::/48")
TWINS = ("198.19.0.0/16", "2001:db8:2::/48")
FLOWS = 1500

Flows = list[str | None]


def addresses_of(servers: Sequence[Speaker]) -> set[str]:
    return {server.host.address(version) for server in servers for version in (4, 6)}


def flows_among(kestrel: Kestrel, servers: Sequence[Speaker],
                prefixes: Sequence[str] = SERVICES) -> Flows:
    """Each flow's gateway, once the kernel shares them among just these."""
    def flows() -> Flows:
        return [gateway for prefix in prefixes
                for gateway in gateways_to(kestrel.host, prefix, FLOWS)]
    wait_equal(lambda: set(flows()), addresses_of(servers))
    kestrel.wait_settled()
    return flows()


def moved(before: Flows, after: Flows, *movers: Speaker) -> int:
    """How many flows passed between two of the other servers."""
    spared = addresses_of(movers)
    return sum(old != new and old not in spared and new not in spared
               for old, new in zip(before, after, strict=True))


def offer(server: Speaker, prefixes: Sequence[str] = SERVICES) -> None:
    for prefix in prefixes:
        server.announce(prefix)
    end_table(server)


def start_farm(network: Network, kestrel: Kestrel, count: int) -> list[GracefulSpeaker]:
    kestrel.more_config = "[fib]\nmultipath = 64\n"
    servers = [GracefulSpeaker(network, 64501, kestrel, "customer") for _ in range(count)]
    for server in servers:
        server.restart = None
    start_with(kestrel, *servers)
    for server in servers:
        offer(server)
    return servers


@pytest.mark.parametrize("count", [4, 19])
def test_servers_withdraw_hang_up_and_return(network: Network, count: int) -> None:
    kestrel = Kestrel(network)
    servers = start_farm(network, kestrel, count)
    backup = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.reload()
    present = list(servers)
    flows = flows_among(kestrel, present)

    def follow(server: GracefulSpeaker) -> None:
        nonlocal flows
        present.remove(server) if server in present else present.append(server)
        before, flows = flows, flows_among(kestrel, present)
        assert moved(before, flows, server) == 0

    for prefix in SERVICES:
        servers[1].withdraw(prefix)
    follow(servers[1])
    backup.connect(kestrel)
    offer(backup)
    wait_equal(lambda: kestrel.neighbor(backup)["received"], len(SERVICES))
    assert flows_among(kestrel, present) == flows
    servers[0].disconnect()
    follow(servers[0])
    offer(servers[1])
    follow(servers[1])
    servers[0].connect(kestrel)
    offer(servers[0])
    follow(servers[0])


def test_prefixes_part_ways_and_meet_again(network: Network) -> None:
    """They come to the same three servers by different ways, and so cannot share a group."""
    kestrel = Kestrel(network)
    servers = start_farm(network, kestrel, 5)
    for server in servers:
        offer(server, TWINS)
    flows = {pair: flows_among(kestrel, servers, pair) for pair in (SERVICES, TWINS)}
    present = {pair: list(servers) for pair in flows}
    for leaving, leaver in ((SERVICES, 0), (TWINS, 3), (SERVICES, 3), (TWINS, 0)):
        for prefix in leaving:
            servers[leaver].withdraw(prefix)
        present[leaving].remove(servers[leaver])
        for pair, before in list(flows.items()):
            flows[pair] = flows_among(kestrel, present[pair], pair)
            assert moved(before, flows[pair], servers[leaver]) == 0


def upgrade(kestrel: Upgradable, _: Sequence[GracefulSpeaker]) -> None:
    kestrel.upgrade()


def crash(kestrel: Upgradable, servers: Sequence[GracefulSpeaker]) -> None:
    kestrel.kill()
    start_with(kestrel, *reversed(servers))
    end_table(servers[0])
    for server in servers[1:]:
        offer(server)


@pytest.mark.parametrize("renew", [upgrade, crash])
def test_a_new_run_keeps_the_flows(
        network: Network, renew: Callable[[Upgradable, Sequence[GracefulSpeaker]], None]) -> None:
    kestrel = Upgradable(network, graceful_restart=True)
    gone, *servers = start_farm(network, kestrel, 5)
    flows_among(kestrel, [gone, *servers])
    for prefix in SERVICES:
        gone.withdraw(prefix)
    before = flows_among(kestrel, servers)
    renew(kestrel, [gone, *servers])
    assert flows_among(kestrel, servers) == before


def test_datagrams_keep_their_server_when_another_loses_its_carrier(network: Network) -> None:
    switch = Kestrel(network)
    switch.more_config = "[fib]\nmultipath = 4\n"
    servers = [Kestrel(network, 64501, originate=list(SERVICES)) for _ in range(4)]
    cables = [Cable(number, switch.host, server.host) for number, server in enumerate(servers, 1)]
    sinks = {}
    for number, (server, cable) in enumerate(zip(servers, cables)):
        switch.neighbors.append({"address": cable.far.ipv4, "asn": server.asn,
                                 "relationship": "customer"})
        server.neighbors.append({"address": cable.near.ipv4, "asn": switch.asn,
                                 "relationship": "provider"})
        make_router(server.host, *SERVICES)
        with server.host.entered():
            sink = network.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
        sink.bind(("::", PORT))
        sinks[sink] = number
        server.start()
    switch.start()
    with switch.host.entered():
        out = network.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
    targets = [("::ffff:" if "." in prefix else "") + str(ipaddress.ip_network(prefix)[index])
               for prefix in SERVICES for index in range(1, 101)]

    def server_for(target: str) -> int:
        out.sendto(b"probe", (target, PORT))
        sink, = select.select(list(sinks), [], [], PATIENCE)[0]
        sink.recv(16)
        return sinks[sink]

    def servers_once_shared_among(count: int) -> list[int]:
        for prefix in SERVICES:
            wait_equal(lambda: len(set(gateways_to(switch.host, prefix))), count)
        switch.wait_settled()
        return [server_for(target) for target in targets]

    before = servers_once_shared_among(4)
    cables[1].far.set_up(False)
    wait_equal(lambda: switch.summary()["established"], 3)
    after = servers_once_shared_among(3)
    assert [old for old, new in zip(before, after) if old != new] == [1] * before.count(1)
