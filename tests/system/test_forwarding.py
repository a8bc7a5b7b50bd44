"""The kernel's routing table follows the chosen routes, and the promises reach it."""

import signal
import time
from collections import Counter

import pytest

from harness import tables, wire
from harness.border import INSIDE, INSIDE6, OTHER, PREFIX, PREFIX6, Border, via, withdrawn_from
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_nexthops, kernel_prefixes, kernel_routes
from harness.network import Network
from harness.paths import KESTRELD
from harness.threads import frozen_thread
from harness.waiting import wait_equal


@pytest.fixture
def border(network: Network) -> Border:
    return Border(network)


def test_without_fib_the_kernel_is_left_alone(border: Border) -> None:
    border.kestrel.more_config = ""
    border.host.ip(f"route add blackhole {OTHER} protocol 179")
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    assert kernel_prefixes(border.host) == {OTHER}


@pytest.mark.parametrize("prefix, inside, version", [(PREFIX, INSIDE, 4), (PREFIX6, INSIDE6, 6)])
def test_the_kernel_follows_the_choice(border: Border, prefix: str, inside: str,
                                       version: int) -> None:
    border.start()
    border.second.announce(prefix)
    border.wait_gateway(inside, border.second.host.address(version))
    border.first.announce(prefix)
    border.wait_gateway(inside, border.first.host.address(version))
    border.first.withdraw(prefix)
    border.wait_gateway(inside, border.second.host.address(version))
    border.second.withdraw(prefix)
    wait_equal(lambda: (kernel_routes(border.host), kernel_nexthops(border.host)), ([], []))


def test_table_protocol_and_metric_are_settable(border: Border) -> None:
    border.kestrel.more_config += "table = 1000\nprotocol = 99\nmetric = 7\n"
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    assert [(route["dst"], route["table"], route["metric"])
            for route in kernel_routes(border.host, 99)] == [(PREFIX, "1000", 7)]


def test_a_lost_neighbor_leaves_backups_and_covering_routes(border: Border) -> None:
    border.start()
    border.first.announce(PREFIX, "198.51.100.128/25")
    border.second.announce(PREFIX, OTHER)
    border.wait_gateway("198.51.100.1", border.second.address)
    border.wait_gateway("198.51.100.129", border.first.address)
    border.first.disconnect()
    border.wait_gateway(INSIDE, border.second.address)
    border.wait_gateway("198.51.100.129", border.second.address)
    wait_equal(border.customer.routes, {PREFIX: (64500, 64502), OTHER: (64500, 64502)})
    assert kernel_prefixes(border.host) == {PREFIX, OTHER}
    border.first.connect(border.kestrel)
    border.first.announce(PREFIX)
    border.wait_gateway(INSIDE, border.first.address)


def test_a_withdrawn_backup_is_not_kept_in_the_kernel(border: Border) -> None:
    def gateways() -> set[str]:
        return {each["gateway"] for each in kernel_nexthops(border.host) if "gateway" in each}
    border.start()
    border.first.announce(PREFIX)
    border.second.announce(PREFIX)
    wait_equal(gateways, {border.first.address, border.second.address})
    border.second.withdraw(PREFIX)
    wait_equal(gateways, {border.first.address})


def test_unused_own_space_does_not_follow_the_default_route(border: Border) -> None:
    border.kestrel.settings["originate"] = [PREFIX]
    border.start()
    border.first.announce("0.0.0.0/0")
    border.wait_gateway("198.51.100.1", border.first.address)
    border.customer.wait_route(PREFIX)
    assert gateway_to(border.host, INSIDE) is None
    border.host.ip(f"route add {PREFIX} via 10.0.0.99 metric 100000")
    assert gateway_to(border.host, INSIDE) == "10.0.0.99"
    border.host.ip(f"route delete {PREFIX} via 10.0.0.99")
    border.kestrel.settings["originate"] = []
    border.kestrel.reload()
    border.wait_gateway(INSIDE, border.first.address)


def test_a_distant_next_hop_follows_the_kernels_other_routes(border: Border) -> None:
    border.start()
    border.second.announce(PREFIX, "172.16.0.0/12")  # our own routes resolve nothing
    border.first.announce(PREFIX, more=via("172.16.0.1"))
    wait_equal(lambda: len(border.kestrel.query("show", "route", PREFIX)), 2)
    border.wait_gateway(INSIDE, border.second.address)
    assert "does not resolve" in border.kestrel.ctl("show", "route", PREFIX)

    border.host.ip("route add 172.16.0.0/24 via 10.0.0.50")
    border.wait_gateway(INSIDE, "10.0.0.50")
    border.host.ip("route replace 172.16.0.0/24 via inet6 fe80::51 dev eth0")
    border.wait_gateway(INSIDE, "fe80::51")
    border.host.ip("nexthop add id 7 via 10.0.0.52 dev eth0", "route add 172.16.0.1/32 nhid 7")
    border.wait_gateway(INSIDE, "10.0.0.52")
    border.host.ip("route replace blackhole 172.16.0.0/24", "nexthop delete id 7")
    border.wait_gateway(INSIDE, border.second.address)
    wait_equal(lambda: border.customer.routes().get(PREFIX), (64500, 64502))


def test_a_link_local_next_hop_is_on_the_neighbors_link(border: Border) -> None:
    border.start()
    hops = wire.packed("2001:db8:ffff::1") + wire.packed("fe80::77")
    border.first.send(wire.update(b"".join(wire.attribute(*item) for item in {
        wire.ORIGIN: b"\0", wire.AS_PATH: wire.segments([64501], True),
        wire.MP_REACH: wire.mp_reach(6, hops, wire.nlri([PREFIX6]))}.items()), b""))
    border.wait_gateway(INSIDE6, "fe80::77")


def test_a_family_is_announced_only_while_it_can_be_forwarded(border: Border) -> None:
    border.host.ip(f"address delete {border.host.ipv6}/64 dev eth0")
    border.kestrel.settings["originate"] = [PREFIX, PREFIX6]
    border.start()
    border.kestrel.wait_settled()
    wait_equal(border.customer.routes, {PREFIX: (64500,)})

    border.host.ip(f"address add {border.host.ipv6}/64 dev eth0")
    border.customer.wait_route(PREFIX6)
    border.host.ip(f"address delete {border.host.ipv6}/64 dev eth0")
    border.customer.wait_withdrawn(PREFIX6)
    border.host.ip("address add fd00::99/64 dev eth0")
    assert border.customer.wait_route(PREFIX6).next_hop == "fd00::99"
    assert not border.customer.session.ended.is_set()


def test_a_route_stuck_behind_the_kernel_is_withdrawn_and_not_advertised(border: Border) -> None:
    border.kestrel.neighbors[0]["hold_time"] = 3
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    with frozen_thread(border.kestrel.process.pid, "kernel"):
        border.second.announce(OTHER, PREFIX)
        wait_equal(lambda: len(border.kestrel.routes()), 2)
        border.first.disconnect()
        border.customer.wait_withdrawn(PREFIX)
        assert not border.kestrel.summary()["settled"]
        assert border.kestrel.summary()["last_resort_withdrawals"] == 1
        assert [route.path for update in border.customer.session.updates
                for route in update.announced.values()] == [(64500, 64501)]
    wait_equal(border.customer.routes, {PREFIX: (64500, 64502), OTHER: (64500, 64502)})
    assert gateway_to(border.host, INSIDE) == border.second.address


def test_a_route_that_was_beaten_and_then_died_is_withdrawn_in_time(border: Border) -> None:
    border.kestrel.neighbors[1]["hold_time"] = 3
    border.start()
    border.second.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    with frozen_thread(border.kestrel.process.pid, "kernel"):
        border.first.announce(PREFIX)
        wait_equal(border.kestrel.routes, {PREFIX: (64501,)})
        border.second.disconnect()
        border.customer.wait_withdrawn(PREFIX)
    wait_equal(border.customer.routes, {PREFIX: (64500, 64501)})


def test_routes_that_only_wait_for_the_kernel_are_replaced_and_never_withdrawn(
        border: Border) -> None:
    table = range(5000)
    border.kestrel.neighbors[0]["hold_time"] = 60
    border.start()
    for provider in (border.first, border.second):
        provider.send(tables.announcements(provider, table, per_set=6))

    def providers_in_use() -> Counter[int]:
        return Counter(path[1] for path in border.customer.routes().values())
    wait_equal(providers_in_use, {64501: len(table)})
    wait_equal(lambda: border.kestrel.neighbor(border.second)["received"], len(table))
    with frozen_thread(border.kestrel.process.pid, "kernel"):
        border.first.send(tables.withdrawals(table))
        wait_equal(lambda: border.kestrel.summary()["kernel_behind"], len(table))
        time.sleep(3)  # the kernel's delay
        assert providers_in_use() == {64501: len(table)}
    wait_equal(providers_in_use, {64502: len(table)})
    assert not withdrawn_from(border.customer)


def test_a_route_that_the_kernel_refuses_is_not_advertised(border: Border) -> None:
    rival = f"{PREFIX} via 10.0.0.99 metric 35 protocol static"
    border.host.ip(f"route add {rival}")
    border.start()
    border.first.announce(PREFIX, OTHER)
    border.customer.wait_route(OTHER)
    wait_equal(lambda: border.kestrel.summary()["kernel_refused"], 1)
    border.kestrel.wait_settled()
    assert not any(PREFIX in update.announced for update in border.customer.session.updates)
    assert gateway_to(border.host, INSIDE) == "10.0.0.99"
    assert PREFIX in border.kestrel.log()

    border.host.ip(f"route delete {rival}")
    border.customer.wait_route(PREFIX)
    assert gateway_to(border.host, INSIDE) == border.first.address

    border.host.ip(f"route replace {rival}")
    border.customer.wait_withdrawn(PREFIX)
    border.second.announce(PREFIX)
    border.first.withdraw(PREFIX)
    wait_equal(lambda: border.kestrel.routes()[PREFIX], (64502,))
    border.kestrel.stop()
    assert gateway_to(border.host, INSIDE) == "10.0.0.99"


@pytest.mark.parametrize("damage", [f"route delete {PREFIX}", f"route delete {PREFIX6}",
                                    "route delete 203.0.113.0/24", "nexthop flush groups"])
def test_what_someone_removes_is_put_back(border: Border, damage: str) -> None:
    expected = border.fill()
    border.kestrel.wait_settled()
    border.host.ip(damage)
    wait_equal(lambda: kernel_prefixes(border.host), expected)
    wait_equal(lambda: set(border.customer.routes()), expected)
    border.wait_gateway("172.16.0.1", border.first.address)


def test_more_removals_than_the_kernel_can_report_are_put_back(border: Border) -> None:
    many = [f"172.{16 + high}.{low}.0/24" for high in range(80) for low in range(256)]
    border.start()
    for start in range(0, len(many), 512):
        border.first.announce(*many[start:start + 512])
    wait_equal(lambda: border.kestrel.summary()["kernel_routes"], len(many))
    border.kestrel.process.send_signal(signal.SIGSTOP)
    border.host.ip(*(f"route delete {prefix}" for prefix in many))
    border.kestrel.process.send_signal(signal.SIGCONT)
    wait_equal(lambda: kernel_prefixes(border.host), set(many))
    assert "too many changes" in border.kestrel.log()


def add_other_peoples_routes(border: Border) -> None:
    border.host.ip("nexthop add id 5 via 10.0.0.99 dev eth0",
                   "nexthop add id 6 via 10.0.0.99 dev eth0 protocol 179",
                   f"route add {PREFIX} nhid 5 metric 500",
                   f"route add {OTHER} nhid 6 table 77 protocol 179",
                   f"route add blackhole {PREFIX6} protocol 187 metric 500")


def whole_kernel(border: Border) -> tuple[str, str]:
    return border.host.run("ip", "route", "show", "table", "all"), border.host.run("ip", "nexthop")


@pytest.mark.parametrize("ending", ["stop", "restart", "clean-kernel"])
def test_routes_do_not_outlive_the_daemon(border: Border, ending: str) -> None:
    add_other_peoples_routes(border)
    before = whole_kernel(border)
    border.fill()
    border.kestrel.settings["originate"] = []
    if ending == "stop":
        border.kestrel.stop()
    else:
        border.kestrel.kill()
        border.host.ip("route add blackhole 172.31.0.0/16 protocol 179 metric 5")
        assert whole_kernel(border) != before
    if ending == "restart":
        border.kestrel.start()
        border.first.connect(border.kestrel)
    if ending == "clean-kernel":
        border.host.run(KESTRELD, "--config", border.kestrel.write_config(), "--clean-kernel")
    assert whole_kernel(border) == before


def test_routes_of_a_crash_under_another_protocol_are_cleaned(border: Border) -> None:
    border.host.ip("nexthop add id 7 via 10.0.0.99 dev eth0 protocol zebra",
                   f"route add {OTHER} nhid 7 protocol bgp metric 20")
    before = whole_kernel(border)
    border.kestrel.more_config = "[fib]\nprotocol = 186\nmetric = 32\n"
    border.start()
    for prefix in (PREFIX, PREFIX6):
        border.first.announce(prefix)
        border.customer.wait_route(prefix)
    border.kestrel.kill()
    border.kestrel.more_config = "[fib]\n"
    border.host.run(KESTRELD, "--config", border.kestrel.write_config(), "--clean-kernel")
    assert whole_kernel(border) == before


def test_another_daemons_bgp_routes_stay(border: Border) -> None:
    border.host.ip(f"route add {OTHER} via 10.0.0.99 protocol bgp")
    border.kestrel.start()
    border.kestrel.stop()
    assert kernel_prefixes(border.host, 186) == {OTHER}


def test_a_prefix_that_bird_installs_too_is_announced(border: Border) -> None:
    border.host.ip(f"route add {PREFIX} via 10.0.0.99 protocol bird metric 32")
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)


def test_a_running_daemons_routes_are_not_swept(border: Border) -> None:
    expected = border.fill()
    result = border.host.attempt(KESTRELD, "--config", border.kestrel.write_config(),
                                 "--clean-kernel")
    assert result.returncode != 0 and "another kestreld" in result.stderr
    assert kernel_prefixes(border.host) == expected


def test_frrs_routes_stay_although_they_bear_our_protocol(border: Border) -> None:
    border.kestrel.more_config += "protocol = 186\n"
    border.host.ip("nexthop add id 7 via 10.0.0.99 dev eth0 protocol zebra",
                   f"route add {PREFIX} nhid 7 protocol bgp metric 20")
    before = whole_kernel(border)
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    border.kestrel.stop()
    assert whole_kernel(border) == before
    border.host.run(KESTRELD, "--config", border.kestrel.write_config(), "--clean-kernel")
    assert whole_kernel(border) == before


def test_missing_privilege_is_named(border: Border) -> None:
    result = border.host.attempt("setpriv", "--bounding-set=-net_admin", KESTRELD, "--config",
                                 border.kestrel.write_config())
    assert result.returncode != 0 and "CAP_NET_ADMIN" in result.stderr


@pytest.mark.parametrize("end", ["near", "far"])
@pytest.mark.parametrize("noticed", [True, False])
def test_an_interface_bounces_under_a_session(border: Border, end: str, noticed: bool) -> None:
    cable = Cable(1, border.host, border.first.host)
    border.start()
    border.first.announce(PREFIX, more=via(cable.far.ipv4))
    border.customer.wait_route(PREFIX)
    if not noticed:
        border.kestrel.process.send_signal(signal.SIGSTOP)
    getattr(cable, end).set_up(False)
    wait_equal(lambda: kernel_prefixes(border.host), set())
    if noticed:
        border.customer.wait_withdrawn(PREFIX)
    getattr(cable, end).set_up(True)
    border.kestrel.process.send_signal(signal.SIGCONT)
    border.wait_gateway(INSIDE, cable.far.ipv4)
    border.customer.wait_route(PREFIX)
    border.kestrel.assert_never_reset(border.first)


def test_on_a_lost_carrier_the_kernel_fails_over_by_itself(border: Border) -> None:
    cable = Cable(1, border.host, border.first.host)
    border.start()
    border.first.announce(PREFIX, more=via(cable.far.ipv4))
    border.second.announce(PREFIX)
    wait_equal(lambda: len(border.kestrel.query("show", "route", PREFIX)), 2)
    border.kestrel.wait_settled()
    assert gateway_to(border.host, INSIDE) == cable.far.ipv4
    border.kestrel.process.send_signal(signal.SIGSTOP)
    cable.far.set_up(False)
    border.wait_gateway(INSIDE, border.second.address)
