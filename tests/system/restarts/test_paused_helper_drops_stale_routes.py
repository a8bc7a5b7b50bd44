"""A helper paused just after dialling does not take its call for unanswered (bug 762)."""

import signal
import time
from pathlib import Path

import pytest

from harness.border import PREFIX
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

SYN_SENT = "02"


def is_dialling(router: Kestrel) -> bool:
    rows = Path(f"/proc/{router.process.pid}/net/tcp").read_text().splitlines()
    return any(row.split()[3] == SYN_SENT for row in rows)


@pytest.mark.parametrize("pauses_in_a_call", [True, False], ids=["trigger", "control"])
def test_the_helper_keeps_the_route(network: Network, pauses_in_a_call: bool) -> None:
    router = Kestrel(network, 64500, graceful_restart=True, originate=[PREFIX])
    helper = Kestrel(network, 64501, graceful_restart=True)
    router.add_neighbor(helper, "customer")
    helper.add_neighbor(router, "provider")
    other = Speaker(network, 64502).attach(helper, "customer")
    LongLine(router.host, helper.host, round_trip=0.15)
    router.start()
    helper.start()
    other.connect(helper)
    other.wait_route(PREFIX)

    router.kill()
    wait_equal(lambda: helper.neighbor(router)["stale"], 1)
    while not is_dialling(helper):
        time.sleep(0.002)
    if not pauses_in_a_call:
        time.sleep(0.5)
    helper.process.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    helper.process.send_signal(signal.SIGCONT)

    time.sleep(2)
    assert PREFIX in other.routes(), helper.log()
