"""What the host or a neighbor may do at an unlucky moment."""

import os
import resource
import socket
from pathlib import Path

import pytest

from harness import wire
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD, SANITIZED
from harness.speaker import BGP_PORT, Connection, Speaker, start_with
from harness.waiting import PATIENCE, wait_equal, wait_for

PREFIX, INSIDE = "192.0.2.0/24", "192.0.2.1"
PREFIX6 = "2001:db8::/32"


def with_kernel_table(network: Network) -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network, 64500)
    kestrel.more_config = "[fib]\n"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    return kestrel, provider


def test_a_silent_caller_does_not_keep_the_daemon_from_stopping(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    caller = Speaker(network, 64501).attach(kestrel, "peer", port=1001)
    kestrel.add_neighbor(caller, "peer", passive=True, port=1002, asn=64502)
    kestrel.start()
    silent = caller.dial(kestrel)
    # Connections are accepted in order, so the silent one is waiting once this is answered.
    talker = caller.dial(kestrel)
    talker.send(caller.open_message())
    talker.expect(wire.OPEN)
    kestrel.stop()
    assert silent.receive() is None


def test_a_reload_refused_for_its_listener_leaves_bfd_alone(network: Network) -> None:
    near, far = Kestrel(network, 64500), Kestrel(network, 64501)
    keys = near.add_neighbor(far, "peer", bfd=True)
    far.add_neighbor(near, "peer", bfd=True, passive=True)
    far.start()
    near.start()
    near.wait_established(far)
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    sockets = set(near.descriptors())

    keys["bfd"] = False
    with near.host.entered():
        network.enter_context(socket.create_server((near.host.ipv4, 1179)))
    near.settings["listen"] = ["0.0.0.0:179", "[::]:179", f"{near.host.ipv4}:1179"]
    near.write_config()
    for _ in range(20):
        assert "cannot listen" in near.attempt("reload").stderr
    assert near.neighbor(far)["bfd"] == "up"
    assert len(sockets - set(near.descriptors())) <= 1  # kestrelctl's
    near.assert_never_reset(far)


def test_a_reload_with_more_keys_than_the_kernel_takes_changes_nothing(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    unsigned = Speaker(network, 64501).attach(kestrel, "peer", password="secret")
    ordinary = Speaker(network, 64502).attach(kestrel, "peer")
    with kestrel.host.entered():
        room = Path("/proc/sys/net/core/optmem_max")
        if not os.access(room, os.W_OK):
            pytest.skip("this kernel has no optmem_max for each network namespace")
        room.write_text("4096")
    kestrel.start()

    running = kestrel.neighbors
    kestrel.neighbors = [{**running[0], "address": f"10.0.0.{last}"} for last in range(3, 200)]
    kestrel.write_config()
    assert "TCP_MD5SIG" in kestrel.attempt("reload").stderr
    ordinary.connect(kestrel)
    with unsigned.host.entered(), pytest.raises(TimeoutError):
        socket.create_connection((kestrel.address, BGP_PORT), 0.5)

    kestrel.neighbors = running
    del running[0]["password"]
    kestrel.reload()
    unsigned.connect(kestrel)


def test_a_next_hop_that_is_no_longer_ours_is_not_left_with_a_neighbor(network: Network) -> None:
    kestrel = Kestrel(network, 64500, originate=[PREFIX6])
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, customer)
    assert customer.wait_route(PREFIX6).next_hop == kestrel.host.ipv6
    kestrel.host.ip("address add fd00::98/64 dev eth0", "address add fd00::99/64 dev eth0",
                    "address delete fd00::98/64 dev eth0")
    kestrel.wait_settled()
    kestrel.assert_never_reset(customer)

    kestrel.host.ip(f"address delete {kestrel.host.ipv6}/64 dev eth0")
    wait_equal(lambda: customer.wait_route(PREFIX6).next_hop, "fd00::99")
    kestrel.assert_never_reset(customer)


def test_an_address_may_go_while_descriptors_have_run_out(network: Network) -> None:
    kestrel, provider = with_kernel_table(network)
    kestrel.host.ip("address add 10.7.0.1/24 dev eth0",
                    "route add 10.8.0.0/24 via 10.0.0.77 src 10.7.0.1")
    provider.announce(PREFIX, more={wire.NEXT_HOP: wire.packed("10.8.0.1")})
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), "10.0.0.77")

    soft, hard = resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE, (3, hard))
    kestrel.host.ip("address delete 10.7.0.1/24 dev eth0")  # its route goes without a word
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), None)
    resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE, (soft, hard))
    kestrel.assert_never_reset(provider)


def test_ever_new_next_hops_do_not_grow_the_daemon(network: Network) -> None:
    kestrel, provider = with_kernel_table(network)
    waiting = "198.51.100.0/24"
    provider.announce(waiting, more={wire.NEXT_HOP: wire.packed("10.8.0.1")})
    before, after = provider.announcement(
        [PREFIX], more={wire.NEXT_HOP: b"hop!"}).split(b"hop!")

    def churn(first: int, count: int) -> int:
        hops = map(wire.u32, range(first, first + count))
        provider.send(b"".join(before + hop + after for hop in hops))
        last = wire.unpacked(wire.u32(first + count - 1))
        wait_equal(lambda: [each["next_hop"] for each in kestrel.query("show", "route", PREFIX)],
                   [last])
        return kestrel.memory_kib()

    warm = churn(11 << 24, 20_000)
    assert churn(12 << 24, 200_000) - warm < 4096 or SANITIZED
    # A next hop from before all that is still followed.
    kestrel.wait_settled()
    kestrel.host.ip("route add 10.8.0.0/24 via 10.0.0.77")
    wait_for(lambda: waiting in kestrel.routes(), "the route to resolve")


def test_a_route_for_a_connected_subnet_does_not_displace_it(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    kestrel.more_config = "[fib]\n"
    first, second = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    start_with(kestrel, first, second)
    first.announce("10.0.0.0/24")
    first.announce("fd00::/64")
    wait_equal(lambda: kestrel.summary()["kernel_routes"], 2)
    for address in (second.host.ipv4, second.host.ipv6):
        assert " via " not in kestrel.host.run("ip", "route", "get", address)
    second.announce(PREFIX6)
    wait_equal(lambda: gateway_to(kestrel.host, "2001:db8::1"), second.host.ipv6)


def test_a_log_that_nobody_reads_costs_lines_and_no_session(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    pipe = kestrel.host.folder / "pipe"
    os.mkfifo(pipe)
    with open(pipe, "r+b", buffering=0) as log:
        kestrel.start(["sh", "-c", 'exec "$@" 2>pipe', "sh"])
        os.set_blocking(log.fileno(), False)
        while log.write(bytes(4096)):
            pass
        provider.connect(kestrel)
        provider.announce(PREFIX)
        wait_equal(kestrel.routes, {PREFIX: (64501,)})

        log.read()
        kestrel.reload()
        assert b"1 lines were lost" in log.read()


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_parallel_sessions_to_one_router_do_not_tie_by_age(network: Network,
                                                           order: tuple[int, int]) -> None:
    kestrel = Kestrel(network, 64500)
    kestrel.host.ip("address add 10.0.0.101/24 dev eth0")
    provider = Speaker(network, 64501)
    own_addresses = [kestrel.address, "10.0.0.101"]
    for own in own_addresses:
        provider.attach(kestrel, "provider", local_address=own, name=own)
    kestrel.start()
    for count, index in enumerate(order, 1):
        kestrel.host.ipv4 = own_addresses[index]
        provider.connect(kestrel)
        provider.announce(PREFIX, path=[64501, 7 + index])
        wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), count)
    assert kestrel.routes() == {PREFIX: (64501, 7)}


def test_one_link_local_address_cannot_have_two_passwords(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    kestrel.neighbors = [{"address": "fe80::1", "asn": 64500, "interface": link, "name": link,
                          "password": link} for link in ("eth0", "eth1")]
    checked = kestrel.host.attempt(KESTRELD, "--check", "--config", kestrel.write_config())
    assert "one password for an address" in checked.stderr
    kestrel.neighbors[1]["password"] = "eth0"
    kestrel.host.run(KESTRELD, "--check", "--config", kestrel.write_config())


def test_a_listening_address_may_be_tentative_or_come_later(network: Network) -> None:
    """As at boot."""
    kestrel = Kestrel(network, 64500, listen=["10.0.0.77:179", "[fd00::77]:179"])
    kestrel.more_config = '[metrics]\nlisten = "[fd00::78]:9179"\n'
    callers = [Speaker(network, 64501 + index) for index in range(2)]
    callers[1].address = callers[1].host.ipv6
    for caller in callers:
        caller.attach(kestrel, "peer")
    kestrel.host.add_tentative_address("fd00::77/64", "eth0")
    kestrel.start()
    assert "fd00::77" in kestrel.host.run("ip", "address", "show", "tentative")
    for absent in ("10.0.0.77:179", "[fd00::78]:9179"):
        assert f"listening on {absent}, which is not yet an address of this host" in kestrel.log()

    kestrel.host.ip("address add 10.0.0.77/24 dev eth0", "address delete fd00::77/64 dev eth0",
                    *(f"address add fd00::{last}/64 dev eth0" for last in (77, 78)))

    for caller, address in zip(callers, ("10.0.0.77", "fd00::77")):
        with caller.host.entered():
            tcp = network.enter_context(socket.create_connection((address, BGP_PORT), PATIENCE))
        Connection(tcp, caller.host).expect(wire.OPEN)
    with callers[0].host.entered():
        socket.create_connection(("fd00::78", 9179), PATIENCE).close()


def test_an_address_that_another_host_has_is_not_our_next_hop(network: Network) -> None:
    """The duplicate is the lower address, and so would be the first choice."""
    near, far = Kestrel(network, 64500), Kestrel(network, 64501, originate=[PREFIX6])
    cable = Cable(1, near.host, far.host)
    near.add_neighbor(far, "peer", address=cable.far.ipv4)
    far.add_neighbor(near, "peer", address=cable.near.ipv4)
    far.host.add_tentative_address(f"{cable.near.ipv6}/64", cable.far.name)
    wait_for(lambda: cable.near.ipv6 in far.host.run("ip", "address", "show", "dadfailed"),
             "the duplicate to be found")
    near.start()
    far.start()
    wait_equal(lambda: [route["next_hop"] for route in near.query("show", "routes")],
               [cable.far.ipv6])
