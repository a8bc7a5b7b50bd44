"""The harness keeps one test from disturbing the next, and hides no daemon's death."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.kestrel import Kestrel
from harness.known_bugs import KnownBug, symptom
from harness.network import Network
from harness.threads import frozen_thread


def test_a_thread_that_outlives_its_test_cannot_enter_the_next_ones_host() -> None:
    with Network() as network:
        old = network.host()
    with Network() as network:
        network.host()
        with pytest.raises(OSError, match="setns"), old.entered():
            pass


@pytest.mark.parametrize("dies", [True, False])
def test_a_known_bugs_symptom_does_not_hide_the_daemons_death(dies: bool) -> None:
    with pytest.raises(AssertionError) as failure, Network() as network:
        kestrel = Kestrel(network)
        kestrel.start()
        routes = kestrel.routes()
        if dies:
            os.kill(kestrel.process.pid, signal.SIGKILL)
        with symptom():
            assert routes
    assert failure.type is (AssertionError if dies else KnownBug)


def test_the_log_has_every_line_although_its_disk_is_slow(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    with ThreadPoolExecutor() as pool, frozen_thread(kestrel.process.pid, "log"):
        kestrel.reload()
        log = pool.submit(kestrel.log)
        time.sleep(1)
    assert "reloaded" in log.result()
