"""A reflector that loses one client's route sends another's, with no withdrawal first (bug 480)."""

import time

from harness.border import withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def test_reflector_withdraws_before_the_backup(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=90)
    best, backup, third = (Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
                           for _ in range(3))
    start_with(kestrel, best, backup, third)
    best.announce(PREFIX, path=[1000, 3000])
    backup.announce(PREFIX, path=[1001, 2000, 3000])
    wait_equal(third.routes, {PREFIX: (1000, 3000)})
    time.sleep(3)  # a backup that has just arrived is not held
    best.disconnect()
    wait_equal(third.routes, {PREFIX: (1001, 2000, 3000)})
    assert withdrawn_from(third) == []
