"""A stale route keeps its own deadline, however often the session is lost again."""

import time

from harness.graceful import RESTARTED, GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import moment_when, wait_equal

PREFIXES = [f"192.0.{n}.0/24" for n in range(5)]
RESTART = RESTARTED._replace(notifications=True, time=20)


def test_each_sessions_route_keeps_its_deadline(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = GracefulSpeaker(network, 64501, kestrel, "customer", graceful_restart=True)
    customer.restart = RESTART
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.send_table(*PREFIXES)
    wait_equal(lambda: len(provider.routes()), len(PREFIXES))

    losses = []
    for count, prefix in enumerate(PREFIXES):
        if count > 0:
            customer.come_back(kestrel, RESTART)
            time.sleep(3)
            customer.announce(prefix)
            wait_equal(lambda: kestrel.neighbor(customer)["stale"], len(PREFIXES) - 1)
        losses.append(time.monotonic())
        customer.disconnect()
        wait_equal(lambda: kestrel.neighbor(customer)["graceful_restarts"], count + 1)

    for prefix, lost in zip(PREFIXES, losses):
        withdrawn = moment_when(lambda: prefix not in provider.routes(), "the withdrawal")
        assert RESTART.time <= withdrawn - lost < RESTART.time + 5
