"""A restart is not called graceful if the kernel has lost our routes meanwhile."""

import time

from harness.border import end_table
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def seconds_of_black_hole(network: Network, flaps: bool, runs_meanwhile: bool = False,
                          own: tuple[str, ...] = ()) -> float:
    router = Kestrel(network, 64500, graceful_restart=True, originate=list(own))
    router.more_config = "[fib]\n"
    customer = Kestrel(network, 64501, graceful_restart=True)
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider")
    upstream = Speaker(network, 64502).attach(router, "provider")
    other_provider = Speaker(network, 64504).attach(customer, "provider")
    start_with(router, upstream)
    start_with(customer, other_provider)
    upstream.announce(PREFIX)
    other_provider.announce(PREFIX, path=(64504, 7, 8, 64502))
    for speaker in upstream, other_provider:
        end_table(speaker)
    paths: dict[str, tuple[int, ...]] = dict.fromkeys(own, (64500,))
    wait_equal(customer.routes, paths | {PREFIX: (64500, 64502)})
    router.wait_settled()

    router.stop()
    if flaps:
        router.host.ip("link set eth0 down")
        if runs_meanwhile:
            router.start()
            router.stop()
        router.host.ip("link set eth0 up")
        assert kernel_prefixes(router.host) == set(own)
    time.sleep(2)
    router.start()  # the upstream still forwards, and is slow to connect again
    router.wait_established(customer)
    began = time.monotonic()
    while (customer.routes()[PREFIX][0] == 64500 and PREFIX not in kernel_prefixes(router.host)
           and time.monotonic() < began + 40):
        time.sleep(0.1)
    return time.monotonic() - began


def test_emptied_kernel_is_called_preserved(network: Network) -> None:
    seconds = seconds_of_black_hole(network, flaps=True)
    assert seconds < 3


def test_emptied_kernel_is_called_preserved_control(network: Network) -> None:
    assert seconds_of_black_hole(network, flaps=False) < 3


def test_after_a_run_that_reached_no_neighbor(network: Network) -> None:
    assert seconds_of_black_hole(network, flaps=True, runs_meanwhile=True) < 3


def test_if_only_some_routes_were_lost(network: Network) -> None:
    seconds = seconds_of_black_hole(network, flaps=True, own=("203.0.113.0/24",))
    assert seconds < 3
