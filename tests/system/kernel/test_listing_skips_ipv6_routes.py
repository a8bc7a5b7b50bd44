"""The host's own IPv6 routes must not be forgotten because the table is changing.

The second provider's routes never change, and nor do the static routes to their next hops. An
unrelated link goes up or down while the first provider replaces and withdraws other IPv6 routes.
"""

import random
import threading
import time

from harness import wire
from harness.border import Border, announce_via
from harness.kernel import gateway_to
from harness.network import Network
from harness.waiting import wait_equal

COUNT = 20_000
ROUNDS = 10
TABLE = [f"2a00:{index:x}::/32" for index in range(1, COUNT + 1)]
# By prefix, its next hop. As on a real router, they lie among the table's addresses.
STEADY = {f"2001:db8:{index:x}::/48": f"2a00:{index:x}::1" for index in range(200, COUNT, 200)}


def runs(prefixes: list[str], length: int) -> list[list[str]]:
    return [prefixes[at:at + length] for at in range(0, len(prefixes), length)]


def churn(border: Border, order: list[str]) -> None:
    for run in runs(order, 100):
        border.first.send(wire.withdrawal(run[10:]))
        border.first.announce(*(prefix.replace("/32", "/33") for prefix in run[:10]))
        time.sleep(0.002)


def check(network: Network, link_bounces: bool) -> None:
    border = Border(network)
    kestrel, host = border.kestrel, border.host
    host.ip("link add spare type veth peer name spare-end", "link set spare-end up",
            *(f"route add {hop} via {border.second.host.ipv6}" for hop in STEADY.values()))
    # Only a link with a path of such a route has the routes listed when it changes.
    host.ip("link set spare up", "route add 172.31.0.0/16 nexthop dev eth0 nexthop dev spare",
            "link set spare down")
    border.start()
    border.second.announce("2000::/3")  # so that withdrawn routes leave the kernel at once
    for prefix, hop in STEADY.items():
        announce_via(border.second, prefix, hop)
    for number in range(ROUNDS):
        order = random.Random(number).sample(TABLE, COUNT)
        for run in runs(order, 500):
            border.first.announce(*run)
        wait_equal(lambda: set(TABLE) - set(border.customer.routes()), set())
        kestrel.wait_settled()
        sender = threading.Thread(target=churn, args=(border, order))
        sender.start()
        time.sleep(0.1)
        if link_bounces:
            host.ip(f"link set spare {'down' if number % 2 else 'up'}")
        sender.join()
        time.sleep(3)

        def lost() -> list[str]:
            return [prefix for prefix in STEADY if prefix not in border.customer.session.routes
                    or gateway_to(host, prefix.replace("/48", "1")) != border.second.host.ipv6]
        for prefix in lost()[:1]:
            print(f"round {number}", kestrel.ctl("explain", prefix),
                  host.run("ip", "-6", "route", "show", STEADY[prefix]), sep="\n")
        wait_equal(lost, [], patience=62)
    kestrel.assert_never_reset(border.first, border.second, border.customer)


def test_listing_skips_ipv6_routes(network: Network) -> None:
    check(network, link_bounces=True)


def test_listing_skips_ipv6_routes_control(network: Network) -> None:
    check(network, link_bounces=False)
