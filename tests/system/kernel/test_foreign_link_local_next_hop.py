"""An internal BIRD passes on an IPv6 route with the next hop unchanged, as by default.

    provider (Kestrel) --cable1-- BIRD --eth0-- router (Kestrel, [fib])

The router has a static route to cable1's subnet, as an interior protocol would give it.
"""

from harness import wire
from harness.border import Border
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets, serve, who_answers
from harness.peers.bird_daemon import start_bird
from harness.waiting import wait_equal

PREFIX, INSIDE = "2001:db8::/32", "2001:db8::1"


def check(network: Network, next_hop_option: str) -> None:
    router, provider = Kestrel(network, 64500), Kestrel(network, 64501, originate=[PREFIX])
    bird = network.host()
    cable = Cable(1, bird, provider.host)
    provider.host.ip("link set eth0 down", f"route add fd00::/64 via {cable.near.ipv6}")
    provider.neighbors.append({"address": cable.near.ipv6, "asn": 64500,
                               "relationship": "customer"})
    serve(provider.host, INSIDE, "provider")
    forward_packets(bird)
    router.more_config = "[fib]\n"
    router.neighbors.append({"address": bird.ipv6, "asn": 64500})
    router.host.ip(f"route add fd00:1::/64 via {bird.ipv6}")
    provider.start()
    router.start()
    start_bird(bird, f"""
        router id {bird.ipv4};
        protocol device {{ }}
        protocol kernel {{ ipv6 {{ export all; }}; }}
        protocol bgp outside {{
          local as 64500; neighbor {cable.far.ipv6} as 64501; connect delay time 1;
          ipv6 {{ import all; export none; }};
        }}
        protocol bgp inside {{
          local as 64500; neighbor {router.host.ipv6} as 64500; connect delay time 1;
          ipv6 {{ import none; export all; {next_hop_option} }};
        }}
        """)
    wait_equal(router.routes, {PREFIX: (64501,)})
    router.wait_settled()
    print(router.ctl("explain", PREFIX), "gateway:", gateway_to(router.host, INSIDE))
    wait_equal(lambda: who_answers(router.host, INSIDE), "provider", patience=15)


def test_foreign_link_local_next_hop(network: Network) -> None:
    check(network, "")


def test_foreign_link_local_next_hop_control(network: Network) -> None:
    check(network, "next hop self;")


def test_a_wide_device_route_does_not_beat_the_link_local_next_hop(network: Network) -> None:
    border = Border(network)
    Cable(1, border.host, network.host())
    border.host.ip("route add fd00::/8 dev cable1")  # as a VPN's
    border.start()
    values = border.first.attributes(None)
    del values[wire.NEXT_HOP]
    values[wire.MP_REACH] = wire.mp_reach(6, wire.packed("fd77::1") + wire.packed("fe80::77"),
                                          wire.nlri([PREFIX]))
    border.first.send(wire.update(b"".join(wire.attribute(*item) for item in values.items())))
    border.customer.wait_route(PREFIX)
    assert gateway_to(border.host, INSIDE) == "fe80::77"
