"""examples/anycast.toml, behind a BIRD or an FRR that forwards real packets."""

import os
import signal

import pytest

from harness.examples import EXAMPLES, start_example
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets, serve, who_answers
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import bird_config, bird_session, start_bird
from harness.peers.frr_suite import start_frr_suite
from harness.router import Router
from harness.waiting import wait_equal

SERVICE, SERVICE6 = "192.0.2.53", "2001:db8:53::53"


def start_bird_switch(switch: Router, sites: list[Kestrel]) -> None:
    channel = "import all; export none;"
    sessions = "".join(bird_session(switch.asn, site.address, site.asn, "passive;",
                                    ipv4=channel, ipv6=channel) for site in sites)
    start_bird(switch.host, bird_config(switch.host, f"""
        protocol kernel {{ ipv4 {{ export all; }}; }}
        protocol kernel {{ ipv6 {{ export all; }}; }}
        {sessions}"""))


def start_frr_switch(switch: Router, sites: list[Kestrel]) -> None:
    def for_each_site(line: str) -> str:
        return "\n".join(f"neighbor {site.address} {line.format(site.asn)}" for site in sites)
    start_frr_suite(switch.host, f"""
        router bgp {switch.asn}
          bgp router-id {switch.id}
          no bgp ebgp-requires-policy
          bgp bestpath compare-routerid
          {for_each_site("remote-as {}")}
          address-family ipv6 unicast
            {for_each_site("activate")}
          exit-address-family
        """)


@pytest.mark.parametrize("make", ["bird", "frr"])
def test_traffic_leaves_a_site_whose_health_check_fails(network: Network, make: str) -> None:
    switch = Router(network, 64501)
    near, far = Kestrel(network, 64510), Kestrel(network, 64511)  # the lower identifier wins
    client = network.host()
    forward_packets(switch.host)
    client.ip(f"route add default via {switch.host.ipv4}",
              f"route add default via {switch.host.ipv6}")
    {"bird": start_bird_switch, "frr": start_frr_switch}[make](switch, [near, far])
    checkers = []
    for name, site in [("near", near), ("far", far)]:
        serve(site.host, SERVICE, name)
        serve(site.host, SERVICE6, name)
        start_example(site, "anycast.toml", {"10.0.0.10": site.id, "64510": str(site.asn)})
        checkers.append(site.host.start(
            ["sh", EXAMPLES / "anycast-check.sh", f"{SERVICE}/32", "test", "-e",
             site.host.write("healthy", "")],
            {"KESTREL_SOCKET": str(site.socket),
             "PATH": f"{KESTRELCTL.parent}:{os.environ['PATH']}"}))

    def wait_served_by(name: str, address: str = SERVICE) -> None:
        wait_equal(lambda: who_answers(client, address), name)

    wait_served_by("near")
    (near.host.folder / "healthy").unlink()
    wait_served_by("far")
    near.host.write("healthy", "")
    wait_served_by("near")

    os.killpg(checkers[0].pid, signal.SIGKILL)
    wait_served_by("far")
    assert f"{SERVICE}/32: withdrawn, as its lease ran out" in near.log()

    # An IPv6 router always redirects, and its client would remember the site.
    switch.host.run("nft", "-f", "-", stdin="table ip6 t { chain c { type filter hook output "
                    "priority 0; icmpv6 type nd-redirect drop; }; }\n")
    wait_served_by("near", SERVICE6)
    near.host.ip(f"address del {SERVICE6}/128 dev lo")
    wait_served_by("far", SERVICE6)
    near.assert_never_reset(switch)
