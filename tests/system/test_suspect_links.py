"""A silent link is taken out of use while its session runs on, and a working one never is."""

import re
import signal
import time

import pytest

from harness.cable import Cable
from harness.firewall import BFD, dropping
from harness.kernel import gateway_to
from harness.kestrel import Kestrel, Record
from harness.network import Host, Network
from harness.paths import KESTRELCTL
from harness.peers.bird import Bird
from harness.peers.bird_daemon import bird_config, birdc, start_bird
from harness.peers.frr import Frr
from harness.peers.frr_suite import start_frr_suite
from harness.peers.peer import Peer
from harness.waiting import wait_equal, wait_for

LONG = 3600  # a hold time that cannot be what takes the link out of use
PREFIX = "192.0.2.0/24"
LONGER_THAN_ANY_DETECTION = 2.5


def link(router: Kestrel) -> Record:
    return router.query("show", "neighbors")[0]


def wait_link(router: Kestrel, **fields: object) -> None:
    wait_equal(lambda: {key: link(router)[key] for key in fields}, fields)


def assert_never_suspected(*routers: Kestrel) -> None:
    for router in routers:
        assert (link(router)["suspicions"], link(router)["established_count"]) == (0, 1)


def started_pair(network: Network, **keys: object) -> tuple[Kestrel, Kestrel]:
    near = Kestrel(network, 64500, hold_time=LONG)
    far = Kestrel(network, 64501, hold_time=LONG, originate=[PREFIX])
    near.add_neighbor(far, "provider", **keys)
    far.add_neighbor(near, "customer", **keys)
    near.start()
    far.start()
    wait_equal(near.routes, {PREFIX: (64501,)})
    for router in (near, far):
        wait_link(router, bfd=None if keys.get("bfd") is False else "up")
    return near, far


@pytest.mark.parametrize("keys", [{}, {"bfd": False}], ids=["default", "without BFD"])
def test_a_cut_moves_traffic_and_its_end_moves_it_back(network: Network, keys: Record) -> None:
    router = Kestrel(network, hold_time=LONG)
    router.more_config = "[fib]"
    providers = [Kestrel(network, 64501 + index, hold_time=LONG, originate=[PREFIX])
                 for index in range(2)]
    cables = [Cable(1 + index, router.host, each.host) for index, each in enumerate(providers)]
    for provider, cable in zip(providers, cables):
        router.add_neighbor(provider, "provider", address=cable.far.ipv4, **keys)
        provider.add_neighbor(router, "customer", address=cable.near.ipv4, **keys)
        provider.start()
    router.start()
    wait_equal(lambda: len(router.query("show", "route", PREFIX)), 2)
    wait_equal(lambda: gateway_to(router.host, "192.0.2.1"), cables[0].far.ipv4)
    wait_link(router, bfd=None if keys else "up", suspect=False, last_suspect_ns=None)
    updates = link(router)["updates_received"]

    cut_ns = time.time_ns()
    cables[0].far.set_silent(True)
    wait_equal(lambda: gateway_to(router.host, "192.0.2.1"), cables[1].far.ipv4)
    wait_link(router, state="established", suspect=True, suspicions=1)
    wait_link(providers[0], state="established", suspect=True)
    assert "TCP gets no acknowledgement" in link(router)["suspect_reason"]
    assert cut_ns < link(router)["last_suspect_ns"] < time.time_ns()
    assert [router.summary()[key] for key in ("suspect_links", "suspicions")] == [1, 1]
    assert "suspect" in router.ctl("show", "neighbors")
    assert "TCP gets no acknowledgement" in router.ctl("explain", PREFIX)
    assert "the link is suspect: " in router.log()
    assert 'kestrel_neighbor_suspect{neighbor="192.168.1.2",asn="64501",' \
           'relationship="provider"} 1' in router.ctl("show", "metrics")

    cables[0].far.set_silent(False)
    wait_equal(lambda: gateway_to(router.host, "192.0.2.1"), cables[0].far.ipv4)
    wait_link(router, suspect=False, suspect_reason=None, established_count=1,
              updates_received=updates)


@pytest.mark.parametrize("hook", ["input", "output"])
def test_both_ends_notice_a_one_way_cut(network: Network, hook: str) -> None:
    near, far = started_pair(network)
    with dropping(near.host, "", hook):
        wait_equal(near.routes, {})  # its only way is withdrawn too
        wait_link(far, suspect=True)
    wait_equal(near.routes, {PREFIX: (64501,)})
    wait_link(far, suspect=False, established_count=1)


def test_a_route_withdrawn_during_a_cut_does_not_displace_its_backup(network: Network) -> None:
    near, far = started_pair(network)
    backup = Kestrel(network, 64502, originate=[PREFIX])
    backup.add_neighbor(near, "customer")
    near.add_neighbor(backup, "provider")
    near.reload()
    backup.start()
    wait_equal(lambda: len(near.query("show", "route", PREFIX)), 2)
    with dropping(near.host, f"ip saddr {far.address}"), dropping(far.host, ""):
        wait_equal(near.routes, {PREFIX: (64502,)})
        changes = near.summary()["changes"]
        far.settings["originate"] = []
        far.reload("--force")
        time.sleep(1)
    wait_link(near, suspect=False, received=0, established_count=1)
    assert near.summary()["changes"] == changes


def test_watch_tells_when_and_why(network: Network) -> None:
    near, _ = started_pair(network)
    near.host.start([KESTRELCTL, "--socket", near.socket, "--json", "watch", "--sessions"])
    wait_for(lambda: '"watching"' in near.log(), "the watch to begin")
    with dropping(near.host, ""):
        wait_for(lambda: re.search('"event":"suspect".*acknowledgement', near.log()), "the news")
    wait_for(lambda: '"event":"usable"' in near.log(), "the news")


def test_bfd_that_gets_filtered_costs_nothing_and_a_cut_is_still_found(network: Network) -> None:
    near, far = started_pair(network)
    with dropping(near.host, BFD), dropping(far.host, BFD):
        wait_link(near, bfd="down")
        time.sleep(LONGER_THAN_ANY_DETECTION)
        assert_never_suspected(near, far)
        with dropping(near.host, ""):
            wait_link(near, suspect=True)


def test_a_neighbor_may_turn_bfd_off(network: Network) -> None:
    near, far = started_pair(network)
    far.neighbors[0]["bfd"] = False
    far.reload()
    wait_link(near, bfd="down")
    time.sleep(LONGER_THAN_ANY_DETECTION)
    assert_never_suspected(near, far)


def test_a_pause_makes_neither_end_suspicious(network: Network) -> None:
    near, far = started_pair(network)
    far.process.send_signal(signal.SIGSTOP)
    time.sleep(LONGER_THAN_ANY_DETECTION)
    far.process.send_signal(signal.SIGCONT)
    for router in (near, far):
        wait_link(router, bfd="up")
    assert_never_suspected(near, far)


@pytest.mark.parametrize("bfd", [{}, {"bfd": False}], ids=["default", "without BFD"])
def test_a_closed_window_is_no_cut(network: Network, bfd: Record) -> None:
    near, far = started_pair(network, route_groups=False, **bfd)
    near.process.send_signal(signal.SIGSTOP)
    far.settings["originate_file"] = str(far.host.write("prefixes", "".join(
        f"10.{index >> 8}.{index & 255}.0/24 1:{index}\n" for index in range(30_000))))
    far.reload()
    time.sleep(2 * LONGER_THAN_ANY_DETECTION)
    assert link(far)["backlog"] > 0
    near.process.send_signal(signal.SIGCONT)
    wait_link(near, received=30_001)
    assert_never_suspected(near, far)


@pytest.mark.parametrize("make, options, bfd", [
    (Bird, "", "down"), (Frr, "", "down"), (Bird, "bfd on;", "up"), (Frr, "bfd", "up")])
def test_other_makes(network: Network, make: type[Peer], options: str, bfd: str) -> None:
    router, other = Kestrel(network, hold_time=60), make(network, 64501, options=options)
    router.add_neighbor(other, "provider")
    other.start(router)
    router.start()
    other.announce(PREFIX)
    wait_equal(router.routes, {PREFIX: (64501,)})
    wait_link(router, bfd=bfd)
    time.sleep(1)
    assert_never_suspected(router)
    with dropping(router.host, ""):
        wait_link(router, suspect=True, state="established")
        if bfd == "up":
            wait_equal(router.routes, {})
        else:
            time.sleep(1)  # longer than another make's delayed acknowledgements are waited for
            assert router.routes() == {PREFIX: (64501,)}
        assert "hold timer expired" not in router.log()
    wait_equal(router.routes, {PREFIX: (64501,)})
    if bfd == "down":  # otherwise the neighbor ends the session, as it was told to
        router.assert_never_reset(other)


def start_birds_own_bfd(host: Host, neighbor: Host) -> None:
    start_bird(host, bird_config(host, f"protocol bfd {{ neighbor {neighbor.ipv4}; }}"))


def birds_bfd_is_up(host: Host) -> bool:
    return " Up " in birdc(host, "show bfd sessions")


@pytest.mark.parametrize("keys", [{}, {"bfd": True}], ids=["default", "asked for"])
def test_a_daemon_that_has_the_bfd_port_keeps_it(network: Network, keys: Record) -> None:
    near, far, third = Kestrel(network), Kestrel(network, 64501, originate=[PREFIX]), network.host()
    start_birds_own_bfd(near.host, third)
    start_birds_own_bfd(third, near.host)
    wait_for(lambda: birds_bfd_is_up(near.host), "BIRD's BFD")
    near.add_neighbor(far, "provider", **keys)
    far.add_neighbor(near, "customer")
    near.start()
    far.start()
    wait_equal(near.routes, {PREFIX: (64501,)})
    wait_link(near, bfd="unavailable")
    near.reload()
    time.sleep(1)
    assert birds_bfd_is_up(near.host) and birds_bfd_is_up(third)
    assert near.log().count("runs without BFD: BFD cannot use 0.0.0.0:3784") == len(keys)


def test_default_bfd_does_not_join_frr_on_a_port_that_it_would_share(network: Network) -> None:
    near, far = Kestrel(network), Kestrel(network, 64501)
    start_frr_suite(near.host, "")
    wait_for(lambda: "0.0.0.0:4784" in near.host.run("ss", "-Hlun"), "FRR's BFD")
    near.add_neighbor(far, "provider")
    far.add_neighbor(near, "customer")
    near.start()
    far.start()
    wait_link(near, state="established", bfd="unavailable")


@pytest.mark.parametrize("is_bound", [False, True], ids=["wildcard", "one address"])
def test_default_bfd_yields_to_a_daemon_that_starts_later(network: Network, is_bound: bool) -> None:
    near, far = started_pair(network)
    if is_bound:
        near.neighbors[0]["local_address"] = near.address
        near.reload()
        wait_link(near, bfd="up", established_count=2)
    third = network.host()
    start_birds_own_bfd(near.host, third)
    start_birds_own_bfd(third, near.host)
    wait_for(lambda: birds_bfd_is_up(near.host), "BIRD's BFD")
    wait_link(near, bfd="unavailable", suspicions=0)
    wait_link(far, bfd="down", suspicions=0)
    assert near.routes() == {PREFIX: (64501,)}
