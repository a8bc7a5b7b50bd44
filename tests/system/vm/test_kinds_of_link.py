"""Sessions, BFD, a lost carrier and real packets, in VRFs and over bonds, VLANs and tunnels."""

import os
from collections.abc import Callable

import pytest

from harness.cable import Cable
from harness.kernel import kernel_routes
from harness.kestrel import Kestrel
from harness.keys import chain, roll
from harness.network import Host, Network
from harness.packets import who_answers
from harness.paths import KESTRELD
from harness.vrf_site import BFD, IN_RED, INDEXES, Site, veth
from harness.waiting import wait_equal, wait_for

CONNECTED = '[[originate]]\nfrom = "connected"\npolicy = [{ then = "accept" }]\n'


def own_prefixes(kestrel: Kestrel) -> set[str]:
    return {prefix for prefix, path in kestrel.routes().items() if not path}


def bond(host: Host, side: int, _: Host) -> None:
    host.ip("link add wan type bond mode active-backup miimon 100",
            *(f"link set cable{number} {words}" for number in (1, 2)
              for words in ("down", "master wan", "up")))


def vlan(host: Host, side: int, _: Host) -> None:
    host.ip("link add wan link cable1 type vlan id 7")


def gre(host: Host, side: int, _: Host) -> None:
    host.ip(f"link add wan type gre local 192.168.1.{side} remote 192.168.1.{3 - side} ttl 64")


def vxlan(host: Host, side: int, _: Host) -> None:
    host.ip(f"link add wan type vxlan id 7 dstport 4789 remote 192.168.1.{3 - side}")


def wireguard(host: Host, side: int, other: Host) -> None:
    for each in (host, other) if side == 1 else ():
        each.write("private", each.run("wg", "genkey"))
    theirs = host.run("wg", "pubkey", stdin=(other.folder / "private").read_text()).strip()
    host.ip("link add wan type wireguard")
    host.run("wg", "set", "wan", "listen-port", "51820", "private-key", host.folder / "private",
             "peer", theirs, "endpoint", f"192.168.1.{3 - side}:51820",
             "allowed-ips", "0.0.0.0/0,::/0")


@pytest.mark.parametrize("kind", [gre, vxlan, wireguard])
def test_bfd_notices_a_dead_tunnel(network: Network, kind: Callable[..., None]) -> None:
    site = Site(network, kind)
    site.start()
    site.first.host.ip("link set cable1 down")
    site.wait_for_its_end("BFD")
    site.first.host.ip("link set cable1 up")
    site.wait_for_answers_of("first")


@pytest.mark.parametrize("kind, in_vrf", [(bond, False), (bond, True), (vlan, False), (vlan, True)])
def test_the_last_carrier_ends_the_session(network: Network, kind: Callable[..., None],
                                           in_vrf: bool) -> None:
    site = Site(network, kind, in_vrf)
    site.start()
    if kind is bond:
        site.first.host.ip("link set cable1 down")
        wait_for(lambda: "active_slave cable2" in site.router.host.run("ip", "-d", "link"),
                 "the bond to move")
        site.wait_for_answers_of("first")
        assert (site.session()["state"], site.session()["flaps"]) == ("established", 0)
    last = "cable2" if kind is bond else "cable1"
    site.first.host.ip(f"link set {last} down")
    site.wait_for_its_end("carrier")
    site.first.host.run("sysctl", "-qw", "net.ipv6.conf.wan.accept_dad=0")
    site.first.host.ip(f"link set {last} up", "address replace fd16::2/64 dev wan")
    site.wait_for_answers_of("first")


@pytest.mark.parametrize("calls", [True, False], ids=["calling", "called"])
@pytest.mark.parametrize("transport", ["ipv4", "ipv6", "link-local", "unnumbered"])
def test_a_router_in_a_vrf(network: Network, transport: str, calls: bool) -> None:
    site = Site(network, veth, in_vrf=True)
    if transport == "unnumbered":
        for entry in (site.ours, site.theirs):
            del entry["address"]
            entry["interface"] = "wan"
    elif transport != "ipv4":
        form = "fd16::{}" if transport == "ipv6" else "fe80::{}%wan"
        site.ours["address"], site.theirs["address"] = form.format(2), form.format(1)
    (site.theirs if calls else site.ours)["passive"] = True
    site.start()
    assert {route["table"] for route in kernel_routes(site.router.host)} == {"10"}
    site.router.ctl("upgrade")
    site.wait_for_answers_of("first")
    assert site.session()["flaps"] == 0
    site.first.host.run("sysctl", "-qw", "net.ipv6.conf.all.keep_addr_on_down=1")
    site.first.host.ip("link set wan down")
    site.wait_for_its_end("carrier")
    site.first.host.ip("link set wan up", "address replace fe80::2/64 dev wan")
    site.wait_for_answers_of("first")


@pytest.mark.parametrize("calls", [True, False], ids=["calling", "called"])
@pytest.mark.parametrize("signing", [{"keys": "ring"}, {"password": "secret"}], ids=["ao", "md5"])
def test_signatures_in_a_vrf(network: Network, signing: dict[str, str], calls: bool) -> None:
    site = Site(network, veth, in_vrf=True)
    fib = site.router.more_config
    site.ours |= signing | {"passive": not calls}
    site.theirs |= signing | {"passive": calls}
    site.router.more_config += chain(site.router, 1)
    site.first.more_config = chain(site.first, 1)
    site.start()
    roll(site.first, 1, 2, preferred=2)
    site.router.more_config = fib + chain(site.router, 2)
    site.router.reload()
    site.router.wait_settled()
    roll(site.first, 2)
    site.first.ctl("announce", "192.0.2.0/24")
    wait_for(lambda: "192.0.2.0/24" in site.router.routes(), "the route")
    assert (site.session()["key"], site.session()["flaps"]) == (2 if "keys" in signing else None, 0)


def test_a_vrf_knows_nothing_of_the_rest_of_the_host(network: Network) -> None:
    """The rest has the neighbor's address, a route to it, and the service's subnets."""
    site = Site(network, veth, in_vrf=True)
    router = site.router
    for family in ("-4", "-6"):  # or Linux itself would mix them up
        router.host.run("ip", family, "rule", "add", "priority", "32765", "table", "local")
        router.host.run("ip", family, "rule", "delete", "priority", "0")
    router.host.ip("link add other up type dummy", "address add 172.16.0.2/24 dev other",
                   "address add 203.0.113.9/24 dev other", "address add 2001:db8:1::9/48 dev other",
                   "route add fd16::2/128 dev other", "address add 198.18.0.1/24 dev other")
    router.more_config += CONNECTED
    site.start()
    wait_equal(lambda: own_prefixes(router),
               {"10.0.0.0/24", "172.16.0.0/24", "fd00::/64", "fd16::/64"})

    router.host.ip("link add late up type dummy", "address add 198.19.0.1/24 dev late",
                   "link set late master red")
    wait_for(lambda: "198.19.0.0/24" in own_prefixes(router), "the link to join")
    router.host.ip("link set late nomaster")
    wait_for(lambda: "198.19.0.0/24" not in own_prefixes(router), "the link to leave")


def test_a_vrf_without_a_fib_announces_only_its_own_static_routes(network: Network) -> None:
    router = Site(network, veth, in_vrf=True).router
    router.host.ip("route add blackhole 198.18.0.0/24", "route add blackhole 198.19.0.0/24 vrf red")
    router.more_config = ""
    router.start(IN_RED)
    router.more_config = CONNECTED.replace("connected", "static")
    router.write_config()
    assert "1 gained" in router.attempt("plan").stdout
    router.reload()
    wait_equal(lambda: own_prefixes(router), {"198.19.0.0/24"})
    router.host.ip("route add blackhole 198.18.1.0/24", "route add blackhole 198.19.1.0/24 vrf red")
    wait_equal(lambda: own_prefixes(router), {"198.19.0.0/24", "198.19.1.0/24"})


def test_the_rest_of_the_host_knows_nothing_of_a_vrf(network: Network) -> None:
    site = Site(network, veth)
    site.router.host.ip("link add management up type vrf table 20",
                        "link add other up master management type dummy",
                        "address add 172.16.0.2/24 dev other",
                        "address add 203.0.113.9/24 dev other")
    site.start()


def test_a_vrfs_routes_never_go_to_another_table(network: Network) -> None:
    router = Site(network, veth, in_vrf=True).router
    router.more_config = "[fib]\n"
    refusal = router.host.attempt(*IN_RED, "timeout", "20", KESTRELD, "-c", router.write_config())
    assert "in the VRF red, so [fib] needs table = 10" in refusal.stderr


def test_a_multihop_neighbor_in_a_vrf(network: Network) -> None:
    """Between the address of the VRF's own link and a loopback."""
    site = Site(network, veth, in_vrf=True)
    site.router.host.ip("address add 172.17.0.1/32 dev red",
                        "route add 172.17.0.2/32 via 172.16.0.2 vrf red",
                        "route add blackhole 172.17.0.2/32")
    site.first.host.ip("address add 172.17.0.2/32 dev lo", "route add 172.17.0.1/32 via 172.16.0.1")
    site.ours |= {"address": "172.17.0.2", "local_address": "172.17.0.1"}
    site.theirs |= {"address": "172.17.0.1", "local_address": "172.17.0.2"}
    site.router.start(IN_RED)
    site.first.start()
    wait_equal(lambda: site.session()["bfd"], "up")
    wait_equal(lambda: who_answers(site.client, "203.0.113.1"), "first")


def test_two_vrfs_with_the_same_addresses(network: Network) -> None:
    red, blue = Kestrel(network), Kestrel(network)
    host = red.host
    others = [Kestrel(network, asn, originate=["203.0.113.0/24"]) for asn in (64501, 64502)]
    for number, (kestrel, name, other) in enumerate(zip((red, blue), ("red", "blue"), others), 1):
        Cable(number, host, other.host)
        host.ip(f"link add {name} index {INDEXES[name]} up type vrf table {number}",
                f"link set cable{number} master {name}",
                f"address add 172.16.0.1/24 dev cable{number}")
        other.host.ip(f"address add 172.16.0.2/24 dev cable{number}")
        kestrel.add_neighbor(other, "provider", address="172.16.0.2", **BFD)
        other.add_neighbor(kestrel, "customer", address="172.16.0.1", **BFD)
        kestrel.more_config = f"[fib]\ntable = {number}\n"
        kestrel.start(["nsenter", f"--net=/proc/{os.getpid()}/fd/{host.descriptor}",
                       "ip", "vrf", "exec", name])
        other.start()

    def exits() -> set[tuple[str, str]]:
        return {(route["table"], route.get("dev", "")) for route in kernel_routes(host)}
    for kestrel in (red, blue):
        wait_equal(lambda: kestrel.query("show", "neighbors")[0]["bfd"], "up")
    wait_equal(exits, {("1", "cable1"), ("2", "cable2")})
    others[0].host.ip("link set cable1 down")
    wait_equal(exits, {("2", "cable2")})
    blue.stop()
    wait_equal(exits, set())
    assert "closed" not in blue.log().split("draining")[0]
