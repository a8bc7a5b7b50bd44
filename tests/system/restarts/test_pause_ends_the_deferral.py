"""A pause of our own does not end the wait for the neighbors' tables (bug 761)."""

import signal
import time

import pytest

from harness.border import OTHER, PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

TABLE = [f"20.0.{index}.0/24" for index in range(200)]


@pytest.mark.parametrize("is_paused", [True, False], ids=["trigger", "control"])
def test_a_restart_withdraws_nothing(network: Network, is_paused: bool) -> None:
    router = Kestrel(network, 64500, graceful_restart=True)
    router.more_config = "[fib]\n"
    customer = Kestrel(network, 64501)
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider", graceful_restart=True)
    provider = Speaker(network, 64502).attach(router, "provider")
    router.start()
    customer.start()
    provider.connect(router)
    provider.announce(*TABLE)
    end_table(provider)
    wait_equal(lambda: len(customer.routes()), len(TABLE))

    router.kill()
    router.start()
    router.wait_established(customer)
    provider.connect(router)
    fewest = len(TABLE)
    for index, prefix in enumerate(TABLE):
        provider.announce(prefix)
        if is_paused and index in (20, 70):
            router.process.send_signal(signal.SIGSTOP if index == 20 else signal.SIGCONT)
        if index % 20 == 0:
            fewest = min(fewest, len(customer.routes()))
        time.sleep(0.05)
    end_table(provider)
    router.wait_settled()
    router.assert_never_reset(provider, customer)
    assert fewest == len(TABLE), router.log()


def test_a_pause_does_not_count_against_an_absent_neighbor(network: Network) -> None:
    router = Kestrel(network, 64500, graceful_restart=True, originate=[OTHER], hold_time=90)
    customer = Speaker(network, 64501, hold_time=90).attach(router, "customer")
    provider = Speaker(network, 64502, hold_time=90).attach(router, "provider")
    router.start()  # without [fib], it defers after every start
    customer.connect(router)
    end_table(customer)
    router.process.send_signal(signal.SIGSTOP)
    time.sleep(31)
    router.process.send_signal(signal.SIGCONT)
    provider.connect(router)
    assert router.summary()["recovering"]
    provider.announce(PREFIX)
    end_table(provider)
    wait_equal(lambda: set(customer.routes()), {OTHER, PREFIX})


def test_a_pause_does_not_end_the_warm_up(network: Network) -> None:
    router = Kestrel(network, 64500, originate=[OTHER], hold_time=90)
    router.more_config = "[fib]\n"
    customer = Speaker(network, 64501).attach(router, "customer")
    provider = Speaker(network, 64502).attach(router, "provider")
    start_with(router, customer, provider)
    end_table(customer)
    for index, prefix in enumerate(TABLE[:100]):
        provider.announce(prefix)
        if index in (20, 70):
            router.process.send_signal(signal.SIGSTOP if index == 20 else signal.SIGCONT)
        time.sleep(0.05)
    assert customer.routes() == {}
    end_table(provider)
    wait_equal(lambda: set(customer.routes()), {OTHER, *TABLE[:100]})
