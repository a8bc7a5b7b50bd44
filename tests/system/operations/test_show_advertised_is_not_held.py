"""`show advertised` lists what the neighbor holds, and marks what a lagging one is still owed."""

import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

GONE, CHANGED = "11.0.0.0/24", "12.0.0.0/24"


def compare(network: Network, lags: bool) -> None:
    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    customer.receive_buffer = 4096
    start_with(kestrel, provider, customer)
    provider.announce(GONE, CHANGED)
    wait_equal(lambda: set(customer.routes()), {GONE, CHANGED})
    if lags:
        customer.reading.clear()
    for number in range(20_000):
        provider.announce(f"20.{number >> 8}.{number & 255}.0/24", path=(64501, 100_000 + number))
    wait_equal(lambda: kestrel.summary()["routes"], 20_002)
    time.sleep(1)
    provider.withdraw(GONE)
    provider.announce(CHANGED, path=(64501, 7))
    wait_for(lambda: GONE not in kestrel.routes(), "the withdrawal")
    time.sleep(5)
    command = "show", "advertised", customer.address, "--within", "8.0.0.0/5"
    shown = {line["prefix"]: (line.get("pending"), tuple(line["as_path"]))
             for line in kestrel.query(*command)}
    held = {prefix: path for prefix, path in customer.routes().items() if prefix in (GONE, CHANGED)}
    if lags:
        assert held == {GONE: (64500, 64501), CHANGED: (64500, 64501)}
        assert shown == {GONE: ("withdrawal", ()), CHANGED: ("update", (64500, 64501, 7))}
        assert kestrel.ctl(*command).count("(about to be ") == 2
        customer.reading.set()
        wait_equal(lambda: [line.get("pending") for line in kestrel.query(*command)], [None])
    else:
        assert held == {CHANGED: (64500, 64501, 7)}
        assert shown == {CHANGED: (None, held[CHANGED])}


def test_show_advertised_is_not_held(network: Network) -> None:
    compare(network, True)


def test_show_advertised_is_not_held_control(network: Network) -> None:
    compare(network, False)
