"""The three borders of examples/isp, among BIRD and FRR.

    transit A (BIRD) --4-- border 1 --1-- border 2 --5-- transit B (FRR)
                            |   \\2         /3
                            6    border 3 ---- exchange: a route server (BIRD) and a member
                            |     |7
                          customer (BIRD)

Debian's BIRD 2.0.12 keeps the kernel route with the old metric when a cost changes. So costs only
fall here, and no core link fails. test_paths.py has costs that rise.
"""

import socket
from collections.abc import Mapping

import pytest

from harness import origins, wire
from harness.border import INSIDE, PREFIX, Border
from harness.control import RawClient
from harness.examples import example_text
from harness.isp import CORE, Borders, FullIsp
from harness.kernel import gateway_to, kernel_routes
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.peers.bird_daemon import (QUICK_RETRIES, bird_config, bird_session, birdc,
                                       reconfigure_bird, start_bird)
from harness.peers.frr_suite import start_frr_suite
from harness.speaker import Speaker
from harness.traffic import doors_taken, make_router
from harness.waiting import wait_equal, wait_for

INTERNET = ("203.0.113.0/24", "2001:db8:f000::/36")  # behind both transits
MEMBER = ("198.18.0.0/24", "2001:db8:e000::/36")
CUSTOMER = ("198.51.100.0/24", "2001:db8:1000::/36")
VICTIMS = ("198.51.100.7", "2001:db8:1000::7")
ROUTE_SERVER = "10.0.0.250"

Doors = Mapping[str, tuple[Host, str]]


def dual_session(asn: int, neighbor: str, options: str = "", channel: str = "") -> str:
    both = f"import all; {channel or 'export all;'}"
    return bird_session(asn, neighbor, None, f"{options} {QUICK_RETRIES}", ipv4=both, ipv6=both)


def bird_router(host: Host, prefixes: tuple[str, str]) -> str:
    return bird_config(host, "".join(f"""
        protocol static {{ ipv{version}; route {prefix} unreachable; }}
        protocol kernel {{ ipv{version} {{ export where source = RTS_BGP; }}; }}
        """ for version, prefix in zip((4, 6), prefixes)))


class Isp(Borders):
    def __init__(self, network: Network) -> None:
        super().__init__(network)
        self.transit_a, self.transit_b, self.server = (network.host() for _ in range(3))
        self.member = Kestrel(network, 64520, originate=MEMBER)
        self.start(self.transit_a, self.transit_b)
        self._start_transits()
        self._start_exchange()
        self._start_customer()

    def _start_transits(self) -> None:
        make_router(self.transit_a, *INTERNET)
        start_bird(self.transit_a,
                   bird_router(self.transit_a, INTERNET) + dual_session(64501, "192.168.4.1"))
        make_router(self.transit_b, *INTERNET)
        start_frr_suite(self.transit_b, f"""
            router bgp 64502
              bgp router-id {self.transit_b.ipv4}
              no bgp ebgp-requires-policy
              no bgp network import-check
              neighbor 192.168.5.1 remote-as 64500
              neighbor 192.168.5.1 timers connect 1
              address-family ipv4 unicast
                network {INTERNET[0]}
              exit-address-family
              address-family ipv6 unicast
                neighbor 192.168.5.1 activate
                network {INTERNET[1]}
              exit-address-family
            """)

    def _start_exchange(self) -> None:
        self.server.ip(f"address add {ROUTE_SERVER}/24 dev eth0")
        start_bird(self.server, bird_config(self.server, "".join(
            dual_session(64505, client.address, f"rs client; source address {ROUTE_SERVER};")
            for client in (self.borders[2], self.member))))
        make_router(self.member.host, *MEMBER)
        self.member.more_config = "[fib]"
        self.member.neighbors = [
            {"address": ROUTE_SERVER, "asn": 64505, "relationship": "route-server"}]
        self.member.start()

    def _start_customer(self) -> None:
        """It sends through border 3 while it can."""
        make_router(self.customer, *CUSTOMER)
        own = "export where source = RTS_STATIC;"
        start_bird(self.customer, bird_router(self.customer, CUSTOMER) + "".join(f"""
            protocol static victim{version} {{ disabled; ipv{version};
                route {victim}/{length} blackhole {{ bgp_community.add((65535, 666)); }}; }}
            """ for version, length, victim in zip((4, 6), (32, 128), VICTIMS))
            + dual_session(64510, "192.168.6.1", "default bgp_local_pref 50;", own)
            + dual_session(64510, "192.168.7.1", "", own))

    def set_cost_from_border3_to_border1(self, cost: int) -> None:
        reconfigure_bird(self.borders[2].host,
                         example_text("isp/ospf.conf", {**CORE, "cost 20": f"cost {cost}"}))

    def wait_outbound(self, prefixes: tuple[str, str], *exits: str) -> None:
        doors = {"a": (self.transit_a, "cable4"), "b": (self.transit_b, "cable5"),
                 "member": (self.member.host, "eth0")}
        wait_traffic(self.customer, CUSTOMER, prefixes, doors, exits)

    def wait_inbound(self, sender: Host, sources: tuple[str, str], door: str,
                     lost: int = 0) -> None:
        doors = {"border1": (self.customer, "cable6"), "border3": (self.customer, "cable7")}
        wait_traffic(sender, sources, CUSTOMER, doors, (door,), lost)


def wait_traffic(sender: Host, sources: tuple[str, str], prefixes: tuple[str, str], doors: Doors,
                 expected: tuple[str, ...], lost: int = 0) -> None:
    for own, prefix in zip(sources, prefixes):
        source = own.split("/")[0].removesuffix("0") + "200"
        wait_equal(lambda: doors_taken(sender, prefix, doors, source), (set(expected), lost))


def advertised(border: Kestrel, neighbor: str) -> set[str]:
    return set(border.paths("advertised", neighbor))


def test_an_isp_carries_its_customer(network: Network) -> None:
    isp = Isp(network)
    one, two, three = isp.borders
    isp.wait_outbound(INTERNET, "b")  # at cost 10, though border 1 would win a tie
    isp.wait_outbound(MEMBER, "member")
    assert gateway_to(three.host, "198.18.0.1") == isp.member.address
    isp.wait_inbound(isp.transit_a, INTERNET, "border1")
    isp.wait_inbound(isp.transit_b, INTERNET, "border3")
    isp.wait_inbound(isp.member.host, MEMBER, "border3")
    outside = [(one, "transit-a"), (two, "transit-b"), (three, "exchange")]
    ours = {"192.0.2.0/24", "2001:db8::/36", *CUSTOMER}
    wait_equal(lambda: [advertised(*each) for each in outside], [ours] * 3)

    isp.set_cost_from_border3_to_border1(10)
    isp.wait_outbound(INTERNET, "a", "b")
    isp.set_cost_from_border3_to_border1(5)
    isp.wait_outbound(INTERNET, "a")

    birdc(isp.customer, 'enable "victim*"')
    for border in isp.borders:
        wait_equal(lambda: {route["dst"] for route in kernel_routes(border.host)
                            if route.get("type") == "6"}, set(VICTIMS))  # RTN_BLACKHOLE
    isp.wait_inbound(isp.transit_b, INTERNET, "border3", lost=1)
    isp.wait_inbound(isp.member.host, MEMBER, "border3", lost=1)
    for victim in VICTIMS:
        wait_for(lambda: "(65535,666)" in birdc(isp.transit_a, f"show route all for {victim}"),
                 "the transit that takes blackholes to have this one")
    assert [advertised(*each) for each in outside[1:]] == [ours] * 2
    birdc(isp.customer, 'disable "victim*"')
    isp.wait_inbound(isp.transit_b, INTERNET, "border3")

    isp.cables[4].far.set_up(False)
    isp.wait_outbound(INTERNET, "b")
    isp.cables[7].far.set_up(False)
    isp.wait_outbound(MEMBER, "member")
    isp.wait_inbound(isp.member.host, MEMBER, "border1")


@pytest.mark.parametrize("version", [4, 6])
def test_with_full_tables_a_drain_loses_no_packet_and_a_cut_is_repaired(
        network: Network, version: int, full_size: bool) -> None:
    isp = FullIsp(network, origins.generated(900_000 if full_size else 15_000, version), version)
    border = isp.borders[1]

    def drain_without_a_clock() -> None:
        drain = RawClient.asking(border, "drain", "transit-b", "--wait", "600")
        next(drain.records())
        isp.wait_settled()
        drain.socket.shutdown(socket.SHUT_RDWR)  # this router follows once it is interrupted
        wait_equal(lambda: border.query("show", "neighbor", "border1")[0]["advertised"] < 10,
                   True)
        isp.wait_settled()
        border.ctl("drain", "transit-b", "--wait", "0")
    assert isp.watch(drain_without_a_clock) == (0, 0)
    isp.restore(1)
    outage = isp.watch(lambda: isp.cut(0))
    print(f"after the cut, packets were lost for {outage.seconds:.2f} s")
    assert outage.seconds > 0


def test_a_drain_moves_our_other_routers_before_this_one(network: Network) -> None:
    border = Border(network)
    internal = Speaker(network, 64500).attach(border.kestrel, None)
    border.start()
    internal.connect(border.kestrel)
    border.first.announce(PREFIX)
    internal.wait_route(PREFIX)
    internal.announce(PREFIX, path=(64502, 7), more={wire.LOCAL_PREF: wire.u32(1)})
    wait_equal(lambda: len(border.kestrel.query("show", "route", PREFIX)), 2)
    border.kestrel.ctl("drain", border.first.address, "--keep", "--wait", "0")
    assert gateway_to(border.host, INSIDE) == internal.address
    internal.wait_withdrawn(PREFIX)
    last_sent = [each.announced[PREFIX] for each in internal.session.updates
                 if PREFIX in each.announced][-1]
    assert wire.u16(65535, 0) in (last_sent.value(wire.COMMUNITIES) or b"")
