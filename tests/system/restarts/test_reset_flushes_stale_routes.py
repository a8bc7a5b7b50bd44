"""With `graceful_restart`, a reset connection or a long pause costs no route (bug 586)."""

import signal
import time

import pytest

from harness.add_path import withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = [f"20.{n >> 8}.{n & 255}.0/24" for n in range(500)]


def withdrawals_after(network: Network, fault: str) -> int:
    origin = Kestrel(network, 64500, graceful_restart=True, originate=PREFIXES)
    helper = Kestrel(network, 64501, graceful_restart=True)
    origin.add_neighbor(helper, "provider")
    helper.add_neighbor(origin, "customer")
    origin.more_config = helper.more_config = "[fib]\n"
    observer = Speaker(network, 64502).attach(helper, "customer")
    origin.start()
    start_with(helper, observer)
    wait_equal(lambda: len(observer.routes()), len(PREFIXES))
    time.sleep(4)
    if fault == "reset":
        helper.host.run("ss", "-K", "-t", "dst", origin.address)
    elif fault == "pause":
        origin.process.send_signal(signal.SIGSTOP)
        wait_equal(lambda: helper.neighbor(origin)["stale"], len(PREFIXES))
        assert not withdrawn_from(observer)
        origin.process.send_signal(signal.SIGCONT)
    else:
        origin.kill()
        origin.start()
    wait_equal(lambda: helper.neighbor(origin)["established_count"], 2)
    time.sleep(3)
    return len(withdrawn_from(observer))


@pytest.mark.parametrize("fault", ["reset", "pause"])
def test_reset_flushes_stale_routes(network: Network, fault: str) -> None:
    assert withdrawals_after(network, fault) == 0


def test_reset_flushes_stale_routes_control(network: Network) -> None:
    assert withdrawals_after(network, "kill") == 0
