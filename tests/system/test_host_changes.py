"""Whatever the host's addresses, links and routes do, the daemon follows and keeps its sessions."""

import contextlib

import pytest

from harness import tables, wire
from harness.border import (INSIDE, INSIDE6, OTHER, PREFIX, PREFIX6, Border, announce_via,
                            withdrawn_from)
from harness.cable import Cable
from harness.kernel import gateway_to, interface_to, kernel_nexthops, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.peers import Bird, Frr
from harness.threads import frozen_task, threads_named
from harness.waiting import wait_equal, wait_for

BOTH_FAMILIES = pytest.mark.parametrize("prefix, inside, version",
                                        [(PREFIX, INSIDE, 4), (PREFIX6, INSIDE6, 6)])


@pytest.fixture
def border(network: Network) -> Border:
    return Border(network)


def wait_offers(border: Border, prefix: str, count: int) -> None:
    wait_equal(lambda: len(border.kestrel.query("show", "route", prefix)), count)
    border.kestrel.wait_settled()


@pytest.mark.parametrize("address_comes_first", [True, False])
@pytest.mark.parametrize("lan, ours, theirs", [(OTHER, "198.51.100.1/24", "198.51.100.7"),
                                               ("fd00:7::/64", "fd00:7::1/64", "fd00:7::7")])
def test_a_connected_subnet_wins_at_any_metric(border: Border, lan: str, ours: str, theirs: str,
                                               address_comes_first: bool) -> None:
    Cable(1, border.host, border.customer.host)
    if address_comes_first:
        border.host.ip(f"address add {ours} dev cable1 metric 1024")
    border.start()
    border.first.announce(lan)
    border.customer.wait_route(lan)
    if not address_comes_first:
        assert interface_to(border.host, theirs) == "eth0"
        border.host.ip(f"address add {ours} dev cable1 metric 1024")
    wait_equal(lambda: interface_to(border.host, theirs), "cable1")
    border.host.ip(f"address delete {ours} dev cable1")
    wait_equal(lambda: interface_to(border.host, theirs), "eth0")
    assert not withdrawn_from(border.customer)


@pytest.mark.parametrize("hijack, anycast, version", [("10.0.0.0/28", "10.0.0.200", 4),
                                                      ("fd00::/112", "fd00::1:1", 6)])
def test_no_route_takes_a_neighbor_off_its_link(border: Border, hijack: str, anycast: str,
                                                version: int) -> None:
    absent = "10.0.0.9" if version == 4 else "fd00::9"
    host_route = f"{anycast}/{32 if version == 4 else 128}"
    border.kestrel.neighbors.append({"address": absent, "asn": 64509, "relationship": "peer"})
    border.start()
    border.first.announce(hijack, host_route)
    border.customer.wait_route(host_route)
    assert gateway_to(border.host, anycast) == border.first.host.address(version)
    assert kernel_prefixes(border.host) == {anycast}
    assert set(border.customer.routes()) == {host_route}
    assert "off its link" in border.kestrel.log()

    border.kestrel.neighbors[-1]["address"] = anycast
    border.kestrel.reload()
    border.customer.wait_withdrawn(host_route)
    wait_for(lambda: anycast not in kernel_prefixes(border.host), "the host route to leave")
    border.kestrel.assert_never_reset(border.first, border.second, border.customer)


def test_our_own_prefix_does_not_cut_off_part_of_a_connected_subnet(border: Border) -> None:
    Cable(1, border.host, border.customer.host)
    border.kestrel.settings["originate"] = ["192.168.1.0/25"]
    border.start()
    border.customer.wait_route("192.168.1.0/25")
    assert interface_to(border.host, "192.168.1.2") == "cable1"


@pytest.mark.parametrize("prefix, inside, version, next_hop", [
    (PREFIX, INSIDE, 4, "10.0.0.255"), (PREFIX, INSIDE, 4, "10.9.0.5"),
    (PREFIX6, INSIDE6, 6, "fd00::")])
def test_a_next_hop_that_is_no_router_does_not_win(border: Border, prefix: str, inside: str,
                                                   version: int, next_hop: str) -> None:
    border.host.run("sysctl", "net.ipv6.conf.all.forwarding=1")  # fd00:: is then an anycast address
    border.host.ip("route add default via 10.0.0.99", "route add local 10.9.0.0/24 dev lo")
    watcher = border.second
    border.kestrel.neighbors[1]["relationship"] = "customer"
    border.start()
    border.first.announce(prefix)
    watcher.wait_route(prefix)
    announce_via(border.customer, prefix, next_hop)
    wait_offers(border, prefix, 2)
    assert gateway_to(border.host, inside) == border.first.host.address(version)
    assert watcher.routes() == {prefix: (64500, 64501)} and not withdrawn_from(watcher)
    assert "next hop does not resolve" in border.kestrel.ctl("explain", prefix)


@BOTH_FAMILIES
def test_a_next_hop_behind_a_device_route_is_installed(border: Border, prefix: str, inside: str,
                                                       version: int) -> None:
    host, ours, theirs = border.host, border.host.ipv4, border.first.host.address(version)
    host.ip(f"address delete {ours}/24 dev eth0", f"address add {ours}/32 dev eth0",
            "route delete fd00::/64 dev eth0",
            *(f"route add {each.host.address(family)} dev eth0 scope global metric 20"
              for each in (border.first, border.second, border.customer) for family in (4, 6)))
    border.start()
    border.first.announce(prefix)
    border.customer.wait_route(prefix)
    assert gateway_to(host, inside) == theirs


@pytest.mark.parametrize("prefix, inside, next_hop, loss", [
    (PREFIX, INSIDE, "172.16.0.1", "route delete 172.16.0.1"),
    (PREFIX, INSIDE, "172.16.0.1", "address delete 192.168.1.1/24 dev cable1"),
    (PREFIX, INSIDE, "192.168.1.2", "address delete 192.168.1.1/24 dev cable1"),
    (PREFIX, INSIDE, "192.168.1.2", "link delete cable1"),
    (PREFIX6, INSIDE6, "fd00:aa::1", "route delete fd00:aa::1"),
    (PREFIX6, INSIDE6, "fd00:1::2", "address delete fd00:1::1/64 dev cable1")])
def test_a_dead_next_hop_does_not_fall_back_on_the_default_route(
        border: Border, prefix: str, inside: str, next_hop: str, loss: str) -> None:
    Cable(1, border.host, border.first.host)
    border.host.ip("route add default via 10.0.0.99", "route add default via fd00::99",
                   "route add 172.16.0.1 via 192.168.1.2", "route add fd00:aa::1 via fd00:1::2")
    border.start()
    announce_via(border.first, prefix, next_hop)
    border.second.announce(prefix, path=(64502, 64999))  # nearer, so it must be longer to lose
    wait_offers(border, prefix, 2)
    assert interface_to(border.host, inside) == "cable1"
    border.host.ip(loss)
    border.wait_gateway(inside, border.second.host.address(6 if ":" in prefix else 4))
    wait_equal(border.customer.routes, {prefix: (64500, 64502, 64999)})

    gateway = "fd00::50" if ":" in prefix else "10.0.0.50"
    border.host.ip(f"route add {next_hop} via {gateway}")
    border.wait_gateway(inside, gateway)


@BOTH_FAMILIES
def test_a_route_whose_source_leaves_the_loopback_is_followed(border: Border, prefix: str,
                                                              inside: str, version: int) -> None:
    source, next_hop, gateway = (("192.0.2.53", "172.16.0.1", "10.0.0.50") if version == 4
                                 else ("fd00:53::53", "fd00:aa::1", "fd00::50"))
    border.host.ip(f"address add {source} dev lo")
    border.host.ip(f"route add {next_hop} via {gateway} src {source}")
    border.start()
    announce_via(border.first, prefix, next_hop)
    border.wait_gateway(inside, gateway)
    border.host.ip(f"address delete {source}/{32 if version == 4 else 128} dev lo")
    if version == 6:  # an IPv4 route has gone along, without a notification
        border.host.ip(f"route delete {next_hop}")
    border.wait_gateway(inside, None)


def test_a_next_hop_that_only_the_default_route_ever_reached_follows_it(border: Border) -> None:
    border.host.ip("route add default via 10.0.0.98")
    border.start()
    announce_via(border.first, PREFIX, "172.16.0.1")
    border.customer.wait_route(PREFIX)
    border.host.ip("route replace default via 10.0.0.99")
    border.wait_gateway(INSIDE, "10.0.0.99")


@pytest.mark.parametrize("make", [Bird, Frr])
def test_the_next_hop_follows_the_links_addresses(network: Network,
                                                  make: type[Bird] | type[Frr]) -> None:
    kestrel, peer = Kestrel(network, originate=[PREFIX, PREFIX6]), make(network, 64501)
    kestrel.host.ip(f"address delete {kestrel.host.ipv6}/64 dev eth0")
    kestrel.add_neighbor(peer, "provider")
    kestrel.start()
    peer.start(kestrel)
    wait_for(lambda: PREFIX in peer.routes(), "the IPv4 route")

    def wait_next_hop(address: str) -> None:
        ask = "show route all for" if make is Bird else "show bgp ipv6 unicast"
        wait_for(lambda: PREFIX6 in peer.routes() and address in peer.command(f"{ask} {PREFIX6}"),
                 f"the next hop {address}")
    kestrel.host.ip("address add fd00::a1/64 dev eth0")
    wait_next_hop("fd00::a1")
    kestrel.host.ip("address add fd00::a2/64 dev eth0", "address delete fd00::a1/64 dev eth0")
    wait_next_hop("fd00::a2")
    kestrel.host.ip("address add fd00::a3/64 dev eth0",
                    "address change fd00::a2/64 dev eth0 preferred_lft 0")
    wait_next_hop("fd00::a3")
    kestrel.assert_never_reset(peer)


@pytest.mark.parametrize("drained_by", ["the provider", "us"])
def test_our_made_up_default_loses_to_a_draining_one(border: Border, drained_by: str) -> None:
    border.kestrel.neighbors[2]["default_route"] = True
    border.start()
    graceful_shutdown = {wire.COMMUNITIES: wire.u16(65535, 0)}
    border.first.announce("0.0.0.0/0", more={} if drained_by == "us" else graceful_shutdown)
    wait_offers(border, "0.0.0.0/0", 2)
    if drained_by == "us":
        answer = border.kestrel.query("drain", border.first.address, "--keep", "--wait", "0")
        assert {"no_other_route": 1} in answer
    border.kestrel.wait_settled()
    assert gateway_to(border.host, INSIDE) == border.first.address
    border.customer.wait_route("0.0.0.0/0")


@pytest.mark.parametrize("table", [1001, 2000])
def test_daemons_on_different_tables_leave_each_other_alone(border: Border, network: Network,
                                                            table: int) -> None:
    border.kestrel.more_config += "table = 1000\n"
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    before = kernel_nexthops(border.host)

    twin = Kestrel(network, 64510, listen=["127.0.0.1:1179"])
    twin.host, twin.address = border.host, border.kestrel.address
    provider = Kestrel(network, 64511, originate=[OTHER])
    provider.add_neighbor(twin, "customer", passive=True)
    twin.add_neighbor(provider, "provider")
    twin.more_config = f"[fib]\ntable = {table}\n"
    provider.start()
    for ending in (twin.stop, twin.kill):
        twin.start()
        wait_equal(lambda: kernel_prefixes(border.host), {PREFIX, OTHER})
        assert all(each in kernel_nexthops(border.host) for each in before)
        ending()
    border.host.run(KESTRELD, "--config", twin.write_config(), "--clean-kernel")
    assert (kernel_nexthops(border.host), kernel_prefixes(border.host)) == (before, {PREFIX})
    assert "refused" not in border.kestrel.log()


def test_cleaning_up_needs_no_more_than_the_fib_table(border: Border) -> None:
    border.fill()
    border.kestrel.kill()
    border.kestrel.more_config += '[prefix_list.gone]\nfile = "missing.txt"\n'
    border.kestrel.settings["originate_file"] = "missing.txt"
    border.host.run(KESTRELD, "--config", border.kestrel.write_config(), "--clean-kernel")
    assert (kernel_prefixes(border.host), kernel_nexthops(border.host)) == (set(), [])


def test_a_lost_carrier_waits_for_no_listing_of_routes(border: Border) -> None:
    cable = Cable(1, border.host, border.first.host)
    border.host.ip(*(f"route add blackhole {tables.prefix(index)}" for index in range(50_000)))
    # Only a link with a path of such a route has the routes listed when it changes.
    border.host.ip("route add 172.31.0.0/16 nexthop via 10.0.0.98 nexthop via 10.0.0.99")
    border.start()
    announce_via(border.first, PREFIX, cable.far.ipv4)
    border.customer.wait_route(PREFIX)
    lasting = threads_named(border.kestrel.process.pid, "kestreld")

    def listers() -> set[int]:
        return threads_named(border.kestrel.process.pid, "kestreld") - lasting

    def freeze_a_listing() -> bool:
        border.host.ip("address add 172.16.0.1/24 dev eth0", "address del 172.16.0.1/24 dev eth0")
        for task in listers():
            with contextlib.suppress(ProcessLookupError):
                frozen.enter_context(frozen_task(task))
                return True
        return False
    with contextlib.ExitStack() as frozen:
        wait_for(freeze_a_listing, "a thread that lists the routes")
        cable.far.set_up(False)
        border.customer.wait_withdrawn(PREFIX)
        border.host.ip(f"route add {cable.far.ipv4} via 10.0.0.50")
        border.wait_gateway(INSIDE, "10.0.0.50")
    wait_equal(listers, set())
    border.first.announce(OTHER)
    border.customer.wait_route(OTHER)
    assert gateway_to(border.host, INSIDE) == "10.0.0.50"


def test_a_nexthop_that_someone_overwrites_is_replaced(border: Border) -> None:
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    border.host.ip(*(f"nexthop replace id {each['id']} via 10.0.0.99 dev eth0"
                     for each in kernel_nexthops(border.host)[:1]))
    border.wait_gateway(INSIDE, border.first.address)
