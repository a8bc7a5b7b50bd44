"""A stale route keeps its own deadline, however often the session is lost again."""

import time

import pytest

from harness.graceful import RESTARTED, GracefulSpeaker
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

FRESH, OLD = "192.0.2.0/24", "198.51.100.0/24"
RESTART = RESTARTED._replace(notifications=True, time=20)


@pytest.mark.parametrize("has_third_loss", [
    pytest.param(True, id="trigger", marks=known_bug("bug 747")),
    pytest.param(False, id="control")])
def test_a_fresh_route_keeps_its_deadline(network: Network, has_third_loss: bool) -> None:
    kestrel = Kestrel(network)
    customer = GracefulSpeaker(network, 64501, kestrel, "customer", graceful_restart=True)
    customer.restart = RESTART
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.send_table(FRESH, OLD)
    provider.wait_route(OLD)

    def lose_session(count: int) -> None:
        customer.disconnect()
        wait_equal(lambda: kestrel.neighbor(customer)["graceful_restarts"], count)

    lose_session(1)
    customer.come_back(kestrel, RESTART)
    time.sleep(16)
    customer.announce(FRESH)
    wait_equal(lambda: kestrel.neighbor(customer)["stale"], 1)
    lose_session(2)
    lost = time.monotonic()
    if has_third_loss:
        customer.come_back(kestrel, RESTART)
        kestrel.wait_established(customer)
        lose_session(3)

    provider.wait_withdrawn(FRESH)
    with symptom():
        assert time.monotonic() - lost > 19
