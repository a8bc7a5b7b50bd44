"""With [fib], IPv6 routes flow once the link has addresses, whenever those come."""

import signal
import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

V4, V6 = "11.0.0.0/24", "2001:db8:1::/48"


def pair(network: Network) -> tuple[Kestrel, Kestrel]:
    near, far = Kestrel(network, 64500, originate=[V4, V6]), Kestrel(network, 64501)
    near.add_neighbor(far, "provider")
    far.add_neighbor(near, "customer", passive=True)
    near.more_config = far.more_config = "[fib]\n"
    return near, far


def set_ipv6(router: Kestrel, verb: str) -> None:
    router.host.ip(f"address {verb} {router.host.ipv6}/64 dev eth0")


def add_ipv6_to_a_running_link(network: Network, ends: int) -> None:
    near, far = routers = pair(network)
    for router in routers[:ends]:
        set_ipv6(router, "del")
    far.start()
    near.start()
    wait_equal(lambda: set(far.routes()), {V4})
    for router in routers[:ends]:
        set_ipv6(router, "add")
        time.sleep(1)
    wait_equal(lambda: set(far.routes()), {V4, V6})
    near.assert_never_reset(far)


def test_both_ends_get_ipv6_later(network: Network) -> None:
    add_ipv6_to_a_running_link(network, ends=2)


def test_one_end_gets_ipv6_later(network: Network) -> None:
    add_ipv6_to_a_running_link(network, ends=1)


def add_ipv6_around_the_open(network: Network, while_opening: bool) -> None:
    near, far = pair(network)
    set_ipv6(near, "del")
    far.start()
    far.process.send_signal(signal.SIGSTOP)  # it answers our OPEN a second late
    near.start()
    wait_equal(lambda: near.neighbor(far)["state"], "opensent")
    if while_opening:
        set_ipv6(near, "add")
    time.sleep(1)
    far.process.send_signal(signal.SIGCONT)
    near.wait_established(far)
    if not while_opening:
        set_ipv6(near, "add")
    wait_equal(lambda: set(far.routes()), {V4, V6})


def test_address_comes_while_opening(network: Network) -> None:
    add_ipv6_around_the_open(network, while_opening=True)


def test_address_comes_while_opening_control(network: Network) -> None:
    add_ipv6_around_the_open(network, while_opening=False)
