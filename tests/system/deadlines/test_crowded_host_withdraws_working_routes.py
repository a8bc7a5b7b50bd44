"""On a busy core, a backup replaces the routes that a hold timer has ended, with no withdrawal."""

import os
import signal
import subprocess
import time

import pytest

from harness.border import end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = [f"11.{index >> 8}.{index & 255}.0/24" for index in range(20_000)]
OTHERS = [f"12.{index >> 8}.{index & 255}.0/24" for index in range(1000)]
MAIN = 64501


def send_table(speaker: Speaker) -> None:
    speaker.send(b"".join(speaker.announcement([prefix], [speaker.asn, 100_000 + index, 999])
                          for index, prefix in enumerate(PREFIXES)))
    end_table(speaker)


@pytest.mark.alone
@pytest.mark.parametrize("has_other_loss, busy_programs", [(True, 20), (False, 40)])
def test_the_backup_replaces_the_routes(network: Network, has_other_loss: bool,
                                        busy_programs: int) -> None:
    router, main = Kestrel(network), Kestrel(network, MAIN)
    router.add_neighbor(main, "peer")
    main.add_neighbor(router, "peer")
    source = Speaker(network, 64510).attach(main, "customer")
    backup = Speaker(network, 64502).attach(router, "provider")
    customer = Speaker(network, 64503).attach(router, "customer")
    third = Speaker(network, 64504).attach(router, "provider")
    start_with(main, source)
    start_with(router, backup, customer, third)
    third.send(b"".join(third.announcement([prefix], [third.asn, 200_000 + index])
                        for index, prefix in enumerate(OTHERS)))
    end_table(third)
    send_table(source)
    send_table(backup)
    end_table(customer)

    def through_main() -> int:
        return sum(path[1] == MAIN for path in customer.routes().values())

    wait_equal(through_main, len(PREFIXES))
    time.sleep(17 if has_other_loss else 3)  # until the good news of the start is forgotten
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(router.process.pid, {core})
    loop = ["taskset", "-c", str(core), "timeout", "40", "sh", "-c", "while :; do :; done"]
    programs = [subprocess.Popen(loop, start_new_session=True) for _ in range(busy_programs)]
    try:
        main.process.send_signal(signal.SIGSTOP)
        began, seen = time.monotonic(), []
        while time.monotonic() < began + 25:
            time.sleep(0.3)
            if has_other_loss and time.monotonic() > began + 3:
                third.withdraw(*OTHERS)
                has_other_loss = False
            missing, old = len(set(PREFIXES) - set(customer.routes())), through_main()
            if missing or old < len(PREFIXES):
                seen.append((round(time.monotonic() - began, 1), missing, old))
            if not missing and not old:
                break
    finally:
        for program in programs:
            program.terminate()
            program.wait()
    assert len(set(withdrawn_from(customer)) - set(OTHERS)) == 0, seen
    assert through_main() == 0
