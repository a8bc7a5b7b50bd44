"""Short jobs that recur beside route churn do not prevent an upgrade (bug 767)."""

import itertools
import threading
import time
from collections.abc import Callable

import pytest

from harness import tables
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable


def refusal_of_upgrade(network: Network, job: str | None, has_churn: bool) -> str:
    kestrel = Upgradable(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=9999)
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    observer = Speaker(network, 64503).attach(kestrel, "customer")
    flapper = Speaker(network, 64504).attach(kestrel, "peer")
    start_with(kestrel, customer, provider, observer, flapper)
    for speaker in (customer, provider):
        speaker.send(tables.announcements(speaker, range(2000)))
    file = kestrel.host.write("blocked", "\n".join(map(tables.prefix, range(100_000, 130_000))))
    steps = itertools.count()
    stop = threading.Event()

    def churn() -> None:
        step = next(steps)
        customer.withdraw(tables.prefix(step % 2000))
        customer.announce(tables.prefix((step - 100) % 2000))

    def renew() -> None:
        kestrel.attempt("announce", "--file", str(file), "--lease", "10")

    def flap() -> None:
        flapper.disconnect()
        time.sleep(1)
        flapper.connect(kestrel)
        flapper.announce("192.0.2.0/24")

    def repeat(work: Callable[[], None], pause: float) -> None:
        while not stop.wait(pause):
            work()

    jobs = [(churn, 0.05)] if has_churn else []
    if job:
        jobs.append((renew if job == "renew" else flap, 1.0))
    threads = [threading.Thread(target=repeat, args=one) for one in jobs]
    for thread in threads:
        thread.start()
    time.sleep(3)
    outcome = kestrel.attempt("upgrade")
    stop.set()
    for thread in threads:
        thread.join()
    return outcome.stderr


@pytest.mark.parametrize("job", ["renew", "flap"])
def test_recurring_work_starves_an_upgrade(network: Network, job: str) -> None:
    assert refusal_of_upgrade(network, job, has_churn=True) == ""


@pytest.mark.parametrize("job, has_churn", [("renew", False), ("flap", False), (None, True)])
def test_recurring_work_starves_an_upgrade_control(network: Network, job: str | None,
                                                   has_churn: bool) -> None:
    assert refusal_of_upgrade(network, job, has_churn) == ""
