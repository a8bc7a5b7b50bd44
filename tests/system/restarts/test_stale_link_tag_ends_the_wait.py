"""A graceful restart awaits a provider whose link once gave the only installed route."""

import os
import time

from harness.border import end_table, via
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIX, DEFAULT, NEAR, FAR = "20.0.0.0/24", "0.0.0.0/0", "10.1.0.1", "10.1.0.2"


def check(network: Network, third_comes_first: bool) -> None:
    router = Kestrel(network, 64500, graceful_restart=True)
    router.more_config = ('[fib]\ninstall = [{ unless.prefix = ["0.0.0.0/0", "::/0"], '
                          'then = "reject" }]\n')
    customer = Kestrel(network, 64510, graceful_restart=True)
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider")
    first, second = (Speaker(network, asn).attach(router, "provider") for asn in (64501, 64502))
    third = Speaker(network, 64503).attach(router, "provider", address=FAR)
    router.host.ip("link add eth1 up type veth peer name eth1 "
                   f"netns /proc/{os.getpid()}/fd/{third.host.descriptor}",
                   f"address add {NEAR}/24 dev eth1")
    third.host.ip("link set eth1 up", f"address add {FAR}/24 dev eth1",
                  f"route add {router.address} dev eth1 src {FAR}")
    router.host.wait_until_carrier_is_noticed("eth1")

    def connect_the_two() -> None:
        for provider in first, second:
            provider.connect(router)
            provider.announce(DEFAULT)
            end_table(provider)

    def connect_the_third() -> None:
        third.connect(router)
        third.announce(DEFAULT, PREFIX, path=(64503, 7), more=via(FAR))
        end_table(third)

    router.start()
    customer.start()
    steps = [connect_the_two, connect_the_third]
    for connect in steps[::-1] if third_comes_first else steps:
        connect()
        time.sleep(2)
    wait_equal(lambda: PREFIX in customer.routes(), True)
    wait_equal(lambda: gateway_to(router.host, "20.0.0.1"), first.address)
    router.wait_settled()

    router.stop()
    router.start()
    connect_the_two()
    for _ in range(40):
        assert PREFIX in customer.routes()
        time.sleep(0.2)
    connect_the_third()
    router.wait_settled()
    assert PREFIX in customer.routes()


def test_stale_link_tag_ends_the_wait(network: Network) -> None:
    check(network, third_comes_first=True)


def test_stale_link_tag_ends_the_wait_control(network: Network) -> None:
    check(network, third_comes_first=False)
