"""A link that only seems cut, or is cut again and again, keeps the routes with no other way."""

import time

import pytest

from harness import tables
from harness.firewall import BFD, dropping
from harness.kernel import gateway_to
from harness.kestrel import Kestrel, Record
from harness.long_line import LongLine
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.bird_daemon import bird_config, start_bird
from harness.router import Router
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

LONG = 3600  # a hold time that plays no part
PREFIX = "192.0.2.0/24"
TCP = "meta l4proto tcp"


def wait_link(router: Kestrel, other: Router, **fields: object) -> None:
    wait_equal(lambda: {key: router.neighbor(other)[key] for key in fields}, fields)


def changes(*routers: Kestrel) -> list[int]:
    return [router.summary()["changes"] for router in routers]


def site_and_provider(network: Network, **keys: object) -> tuple[Kestrel, Kestrel]:
    site = Kestrel(network, 64500, hold_time=LONG)
    site.more_config = "[fib]"
    provider = Kestrel(network, 64501, hold_time=LONG, originate=[PREFIX])
    site.add_neighbor(provider, "provider", **keys)
    provider.add_neighbor(site, "customer", **keys)
    site.start()
    provider.start()
    wait_equal(lambda: gateway_to(site.host, "192.0.2.1"), provider.address)
    for router, other in (site, provider), (provider, site):
        wait_link(router, other, bfd=None if keys.get("bfd") is False else "up")
    return site, provider


def test_an_only_link_that_flaps_stays_in_use(network: Network) -> None:
    site, provider = site_and_provider(network)
    for _ in range(2):
        with dropping(site.host, ""), dropping(site.host, "", "output"):
            wait_equal(site.routes, {})
        wait_link(site, provider, suspect=False, bfd="up")
    before = changes(site)
    with dropping(site.host, ""), dropping(site.host, "", "output"):
        wait_link(site, provider, suspect=True, bfd="down")
        assert gateway_to(site.host, "192.0.2.1") == provider.address
    wait_link(site, provider, suspect=False)
    assert changes(site) == before


def test_an_only_way_outlasts_a_stall_of_tcp_without_bfd(network: Network) -> None:
    site, provider = site_and_provider(network, bfd=False)
    before = changes(site)
    with dropping(provider.host, TCP):
        wait_link(site, provider, suspect=True)
        time.sleep(2)
        assert gateway_to(site.host, "192.0.2.1") == provider.address
        assert "best" in site.ctl("explain", PREFIX)
    wait_link(site, provider, suspect=False)
    assert changes(site) == before


@pytest.mark.parametrize("times", [{"bfd_interval_ms": 2500}, {"bfd_multiplier": 50}])
def test_an_operators_bfd_times_are_not_undercut(network: Network, times: Record) -> None:
    site, provider = site_and_provider(network, bfd=True, **times)
    with dropping(provider.host, ""), dropping(provider.host, "", "output"):
        time.sleep(2.5)
    wait_link(site, provider, suspicions=0, established_count=1)


def test_a_neighbor_that_dies_behind_its_closed_window_is_taken_for_cut(network: Network) -> None:
    site = Kestrel(network, hold_time=LONG)
    feed = Speaker(network, 64501, hold_time=LONG).attach(site, "customer")
    provider = Speaker(network, 64502, hold_time=LONG).attach(site, "provider")
    provider.receive_buffer = 4096
    start_with(site, feed, provider)
    start_bird(provider.host,
               bird_config(provider.host, f"protocol bfd {{ neighbor {site.address}; }}"))
    provider.announce(PREFIX)
    provider.reading.clear()
    feed.send(tables.announcements(feed, range(4000), per_set=2))
    wait_for(lambda: "persist" in site.host.run("ss", "-Htno"), "the window to close")
    wait_link(site, provider, bfd="up", received=1, suspect=False)
    with dropping(provider.host, ""), dropping(provider.host, "", "output"):
        wait_equal(lambda: PREFIX in site.routes(), False)
        site.assert_never_reset(provider)


def test_a_lost_bfd_packet_and_delayed_acknowledgements_are_no_cut(network: Network) -> None:
    site, provider = Kestrel(network, hold_time=LONG), Bird(network, 64501, options="bfd on;")
    provider.bfd_options = 'interface "*" { interval 300 ms; };'
    site.add_neighbor(provider, "provider")
    line = LongLine(site.host, provider.host, 0, only_tcp=True)
    provider.start(site)
    site.start()
    provider.announce(PREFIX)
    wait_equal(site.routes, {PREFIX: (64501,)})
    wait_link(site, provider, bfd="up")
    time.sleep(1)
    before = changes(site)
    for _ in range(3):
        line.round_trip = 0.25
        with dropping(site.host, f"{BFD} numgen inc mod 1000 0"):
            time.sleep(1)
        line.round_trip = 0
        wait_link(site, provider, suspect=False)
    assert changes(site) == before


def started_exchange(network: Network, **keys: object) -> tuple[Kestrel, list[Kestrel]]:
    server = Kestrel(network, 64500, hold_time=LONG)
    members = [Kestrel(network, 64501 + index, hold_time=LONG, originate=[f"20.0.{index}.0/24"])
               for index in range(4)]
    for member in members:
        server.add_neighbor(member, "route-server-client", **keys)
        member.add_neighbor(server, "route-server", **keys)
        member.start()
    server.start()
    for member in members:
        wait_equal(lambda: len(member.routes()), len(members))
        wait_link(server, member, bfd=None if keys else "up")
        wait_link(member, server, bfd=None if keys else "up")
    return server, members


@pytest.mark.parametrize("keys", [{}, {"bfd": False}], ids=["default", "without BFD"])
def test_members_keep_their_routes_when_the_server_loses_its_port(network: Network,
                                                                  keys: Record) -> None:
    server, members = started_exchange(network, **keys)
    before = changes(server, *members)
    updates = [member.neighbor(server)["updates_received"] for member in members]
    with dropping(server.host, ""), dropping(server.host, "", "output"):
        for member in members:
            wait_link(member, server, suspect=True)
            wait_link(server, member, suspect=True)
        time.sleep(1)
    for member in members:
        wait_link(member, server, suspect=False)
        wait_link(server, member, suspect=False)
    server.wait_settled()
    assert changes(server, *members) == before
    assert [member.neighbor(server)["updates_received"] for member in members] == updates


def test_a_server_withdraws_the_routes_of_a_dead_member(network: Network) -> None:
    _, (dead, *others) = started_exchange(network)
    with dropping(dead.host, ""), dropping(dead.host, "", "output"):
        for member in others:
            wait_equal(lambda: "20.0.0.0/24" in member.routes(), False)


@pytest.mark.parametrize("rate, routes", [("64kbit", 1_000), ("500kbit", 8_000), ("2mbit", 30_000)])
def test_a_providers_own_flood_is_no_cut(network: Network, rate: str, routes: int) -> None:
    site, provider = site_and_provider(network, route_groups=False)
    provider.host.run(*f"tc qdisc add dev eth0 root tbf rate {rate} burst 1600 latency 2s".split())
    provider.settings["originate_file"] = str(provider.host.write("prefixes", "".join(
        f"20.{index >> 8}.{index & 255}.0/24 1:{index}\n" for index in range(routes))))
    before, = changes(site)
    provider.reload()
    wait_link(site, provider, received=routes + 1)
    site.wait_settled()
    assert changes(site) == [before + routes]
