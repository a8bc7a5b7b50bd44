"""An upgrade is not rolled back because it has waited for Linux's routing lock.

All namespaces share that lock, so the test does not take it. It holds the new program's first
netlink request for as long instead.
"""

import contextlib
import time

from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_task, run_to_send
from harness.upgrades import Upgradable

REQUEST_FOR_LINKS = 32  # bytes


def test_routing_lock_fails_an_upgrade(network: Network) -> None:
    kestrel = Upgradable(network, hold_time=3)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    with contextlib.ExitStack() as stack:
        with kestrel.held_at("takeover") as client:
            stack.enter_context(frozen_task(kestrel.process.pid))
        run_to_send(kestrel.process.pid, REQUEST_FOR_LINKS, REQUEST_FOR_LINKS)
        time.sleep(4)
    assert b"Upgraded" in client.recv(4096)
    kestrel.assert_never_reset(provider)
