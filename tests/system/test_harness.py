"""The harness keeps one test from disturbing the next."""

import pytest

from harness.network import Network


def test_a_thread_that_outlives_its_test_cannot_enter_the_next_ones_host() -> None:
    with Network() as network:
        old = network.host()
    with Network() as network:
        network.host()
        with pytest.raises(OSError, match="setns"), old.entered():
            pass
