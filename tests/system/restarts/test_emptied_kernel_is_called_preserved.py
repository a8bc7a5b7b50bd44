"""A restart is not called graceful if the kernel has lost our routes meanwhile."""

import time

import pytest

from harness.border import OTHER, end_table, via
from harness.cable import Cable
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def seconds_of_black_hole(network: Network, flaps: bool, runs_meanwhile: bool = False,
                          own: tuple[str, ...] = (), has_second_link: bool = False,
                          fib: str = "", had_install: bool = False) -> float:
    router = Kestrel(network, 64500, graceful_restart=True, originate=list(own))
    router.more_config = "[fib]\n" + fib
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
    if has_second_link:
        third = Speaker(network, 64505)
        cable = Cable(1, router.host, third.host)
        third.host.ip(f"route add {router.address} via {cable.near.ipv4}")
        third.attach(router, "provider", address=cable.far.ipv4)
        router.reload()
        third.connect(router)
        third.announce(OTHER, more=via(cable.far.ipv4))
        paths[OTHER] = (64500, 64505)
    if had_install:
        rules = f'install = [{{ if.prefix = ["{PREFIX}"], then = "reject" }}]'
        for keys, is_installed in ("", True), (rules, False), ("", True):
            router.more_config = "[fib]\n" + keys
            router.reload()
            wait_equal(lambda: PREFIX in kernel_prefixes(router.host), is_installed)
            router.wait_settled()
    wait_equal(customer.routes, paths | {PREFIX: (64500, 64502)})
    router.wait_settled()

    router.stop()
    if flaps:
        router.host.ip("link set eth0 down")
        if runs_meanwhile:
            router.start()
            router.stop()
        router.host.ip("link set eth0 up")
        assert kernel_prefixes(router.host) == set(paths)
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


def test_after_install_rules_have_come_and_gone(network: Network) -> None:
    assert seconds_of_black_hole(network, flaps=True, own=("203.0.113.0/24",), had_install=True) < 3


@known_bug("bug 502, while End-of-RIB would withdraw routes that work")
def test_if_another_links_neighbor_is_absent_too(network: Network) -> None:
    seconds = seconds_of_black_hole(network, flaps=True, has_second_link=True)
    with symptom():
        assert seconds < 3


@known_bug("bug 502, with install rules")
def test_if_the_kernel_need_not_have_every_route(network: Network) -> None:
    seconds = seconds_of_black_hole(network, flaps=True, own=("203.0.113.0/24",),
                                    fib='install = [{ if.prefix = ["::/0"], then = "reject" }]')
    with symptom():
        assert seconds < 3


@pytest.mark.parametrize("removes_install", [False, True])
def test_routes_that_install_has_come_to_reject_are_not_lost(network: Network,
                                                             removes_install: bool) -> None:
    router = Kestrel(network, 64500, graceful_restart=True, originate=["203.0.113.0/24"])
    router.more_config = "[fib]\n"
    customer = Kestrel(network, 64501, graceful_restart=True)
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider")
    upstream = Speaker(network, 64502).attach(router, "provider")
    start_with(router, upstream)
    customer.start()
    upstream.announce(PREFIX)
    wait_equal(lambda: PREFIX in customer.routes(), True)
    router.more_config += f'install = [{{ if.prefix = ["{PREFIX}"], then = "reject" }}]'
    router.reload()
    wait_equal(lambda: PREFIX in kernel_prefixes(router.host), False)
    router.stop()
    if removes_install:
        router.more_config = "[fib]\n"
    router.start()
    router.wait_established(customer)
    time.sleep(3)
    assert PREFIX in customer.routes()
