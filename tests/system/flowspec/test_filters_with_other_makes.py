"""examples/flowspec.toml, between a BIRD, a GoBGP and an ExaBGP that has no unicast family."""

from harness.examples import start_example
from harness.flowspec import installed
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import PORT, forward_packets, serve, who_answers
from harness.peers.bird import Bird
from harness.peers.exabgp import ExaBgp
from harness.peers.gobgp import GoBgp
from harness.waiting import wait_equal, wait_for

SPACES = {4: "11.0.0.0/24", 6: "2a00:1::/32"}
TARGETS = ["11.0.0.7", "2a00:1::7", "11.0.0.8", "2a00:1::8"]
DISCARD = "{ bgp_ext_community.add((generic, 0x80060000, 0)); }"


class FilteringBird(Bird):
    def _config(self) -> str:
        return f"""flow4 table flows4; flow6 table flows6; {super()._config()}
            protocol static {{ flow4; route flow4 {{
                dst 11.0.0.7/32; proto 17; dport {PORT}, 1..9; }} {DISCARD}; }}
            protocol static {{ flow6; route flow6 {{
                dst 2a00:1::7/128; next header 17; length > 40; }} {DISCARD}; }}"""


def test_the_example_stops_attacks(network: Network) -> None:
    edge = Kestrel(network)
    customer = FilteringBird(network, 64501, options="".join(
        f"flow{version} {{ table flows{version}; import all; export all; }};"
        for version in SPACES))
    transit = GoBgp(network, 64502, options="".join(
        f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "ipv{version}-flowspec"\n'
        for version in SPACES))
    detector = ExaBgp(network, 64500, options="""flow {
        route one { match { destination 11.0.0.8/32; protocol udp; } then { discard; } }
        route two { match { destination 2a00:1::8/128; next-header udp; } then { discard; } }
        route three { match { source 13.0.0.0/8; tcp-flags [ syn ]; fragment [ first-fragment ]; }
                      then { rate-limit 9600; } } }""")
    detector.families = "ipv4 flow; ipv6 flow;"
    edge.host.write("shop-prefixes.txt", "\n".join(SPACES.values()))
    start_example(edge, "flowspec.toml", {})
    forward_packets(edge.host)
    for peer in (customer, transit):
        peer.start(edge)
    for target in TARGETS:
        serve(customer.host, target, "victim")
    for version, space in SPACES.items():
        transit.host.ip(f"route add {space} via {edge.host.address(version)}")
        customer.announce(space)

    def answers() -> list[bool]:
        return [who_answers(transit.host, target) is not None for target in TARGETS]

    def at_transit(version: int) -> str:
        return transit.host.run("gobgp", "global", "rib", "-a", f"ipv{version}-flowspec")

    wait_equal(answers, [False, False, True, True])
    detector.start(edge)
    wait_equal(answers, [False] * 4)
    transit.announce("12.0.0.0/24")
    transit.host.run("gobgp", "global", "rib", "add", "-a", "ipv4-flowspec", "match", "destination",
                     "12.0.0.1/32", "protocol", "icmp", "icmp-type", "==8", "then", "discard")
    edge.ctl("filter", "destination", "2a00:2::/48", "source", "2a00:3::/33", "port", "53,80-90",
             "tcp-flags", "syn+!ack", "flow-label", "5", "rate", "1000")
    wait_equal(lambda: installed(edge), [
        f"destination 11.0.0.7/32 protocol udp destination-port 1-9,{PORT}",
        "destination 11.0.0.8/32 protocol udp",
        "destination 12.0.0.1/32 protocol icmp icmp-type 8",
        "source 13.0.0.0/8 tcp-flags syn fragment first-fragment",
        "destination 2a00:1::7/128 protocol udp length 41-65535",
        "destination 2a00:1::8/128 protocol udp",
        "destination 2a00:2::/48 source 2a00:3::/33 port 53,80-90 tcp-flags syn+!ack flow-label 5"])

    wait_for(lambda: "11.0.0.7/32" in at_transit(4), "the customer's rule at the provider")
    wait_for(lambda: "[port: ==53 >=80&<=90]" in at_transit(6), "our rule at the provider")
    assert "rate: 1000" in at_transit(6) and "11.0.0.8" not in at_transit(4)
    for table, text in [("flows4", "dst 12.0.0.1/32; proto 1; icmp type 8;"),
                        ("flows6", "::/33; port 53,80..90; tcp flags 0x2/0x2 && 0x0/0x10")]:
        wait_for(lambda: text in customer.command(f"show route table {table}"), text)
    edge.ctl("unfilter", "destination", "2a00:2::/48", "source", "2a00:3::/33", "port", "80-90,53",
             "tcp-flags", "syn+!ack", "flow-label", "5")
    wait_for(lambda: "2a00:2::" not in at_transit(6) + customer.command("show route table flows6"),
             "our rule to be withdrawn")
    edge.assert_never_reset(customer, transit, detector)
    assert edge.query("show", "neighbor", "detector")[0]["flowspec"] == ["ipv4", "ipv6"]
