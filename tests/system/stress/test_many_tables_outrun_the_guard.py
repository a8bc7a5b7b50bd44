"""Full tables that do not all fit cost sessions, and not the daemon, however often they return."""

import contextlib
import random
import threading

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.memory

PROVIDERS = 12
ROUTES = 500_000
LONG_ROUTES = 15_000
LIMIT = 48 << 20
PLACEHOLDER = 0xABCDEF01


def prefix_sets(routes: int) -> list[bytes]:
    return [wire.nlri([tables.prefix(n * 7919 % routes) for n in range(first, first + 5)])
            for first in range(0, routes, 5)]


def full_table(provider: Speaker, sets: list[bytes]) -> bytes:
    """Each set of prefixes has its own path, and they come in the provider's own order."""
    model = provider.announcement([tables.prefix(0)] * 5, [provider.asn, PLACEHOLDER])
    before, after = model[:-len(sets[0])].split(wire.u32(PLACEHOLDER))
    order = random.Random(provider.asn).sample(range(len(sets)), len(sets))
    return b"".join(before + wire.u32(100_000 + at) + after + sets[at] for at in order)


def test_many_tables_outrun_the_guard(network: Network) -> None:
    kestrel = Kestrel(network)
    providers = [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(PROVIDERS)]
    sets = prefix_sets(ROUTES)
    is_over = threading.Event()

    def serve(provider: Speaker, table: bytes) -> None:
        while not is_over.wait(0.5):
            with contextlib.suppress(OSError, AssertionError, ValueError):
                provider.connect(kestrel)
                provider.send(table)
                provider.session.ended.wait()

    def closures() -> int:
        assert kestrel.process.poll() is None, kestrel.log()
        return kestrel.log().count("(6/8)")

    def whole_tables() -> int:
        return [each["received"] for each in kestrel.query("show", "neighbors")].count(ROUTES)

    threads = [threading.Thread(target=serve, args=(each, full_table(each, sets)), daemon=True)
               for each in providers]
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    try:
        for thread in threads:
            thread.start()
        wait_for(lambda: closures() >= 2 * PROVIDERS, "those that do not fit to return twice")
        wait_for(lambda: whole_tables() >= 2, "those that fit to stay")
    finally:
        is_over.set()


def tag_many_tables(network: Network, mib: int, is_forced: bool = True) -> int:
    """Returns how many sessions the reload has cost."""
    routes = 300_000
    kestrel = Kestrel(network, hold_time=90)
    providers = [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(PROVIDERS)]
    for neighbor in kestrel.neighbors:
        neighbor["import"] = "tag"
    kestrel.more_config = "[[policy.tag]]\nset_med = 1\n"
    sets = prefix_sets(routes)
    kestrel.start(["prlimit", f"--data={mib << 20}"])
    for provider in providers:
        with contextlib.suppress(OSError):
            provider.connect(kestrel)
            provider.send(full_table(provider, sets))
    kestrel.ctl("wait", "settled")
    assert "(6/8)" in kestrel.log()
    before = kestrel.log().count("(6/8)")
    kestrel.more_config += 'add_communities = ["1:1"]'
    if is_forced:
        kestrel.reload("--force")
    else:
        kestrel.write_config()
        result = kestrel.attempt("reload")
        assert result.returncode == 0 or "not enough memory" in result.stderr
    kestrel.ctl("wait", "settled")
    return kestrel.log().count("(6/8)") - before


@pytest.mark.parametrize("mib", [48, 51])
def test_new_import_rules_for_many_tables_near_the_limit(network: Network, mib: int) -> None:
    tag_many_tables(network, mib)  # which asserts that the daemon answers


def test_new_import_rules_cost_no_session(network: Network) -> None:
    assert tag_many_tables(network, 48, is_forced=False) == 0


@pytest.mark.parametrize("count", [1, 100])
@pytest.mark.parametrize("cause", ["reload", "updates"])
def test_routes_that_get_shorter_near_the_limit(network: Network, cause: str, count: int) -> None:
    """They do not fit the room of the longer ones, so memory grows while less is stored."""
    kestrel = Kestrel(network, hold_time=90)
    providers = [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(count)]
    for neighbor in kestrel.neighbors:
        neighbor["import"] = "tag"
    bystander = Speaker(network, 64601).attach(kestrel, "provider")
    rule = "[[policy.tag]]\nset_med = 1\n"
    kestrel.more_config = f"{rule}add_communities = {[f'2:{n}' for n in range(20)]}"
    kestrel.start(["prlimit", f"--data={LIMIT}"])
    for speaker in [*providers, bystander]:
        speaker.connect(kestrel)
    bystander.send(bystander.announcement([tables.prefix(0)], [bystander.asn]))

    def announce(communities: int) -> None:
        tags = {8: wire.u32(*range(1 << 16, (1 << 16) + communities))}
        for n in random.Random(communities).sample(range(LONG_ROUTES), LONG_ROUTES):
            provider = providers[n % count]
            with contextlib.suppress(OSError):
                provider.send(provider.announcement(
                    [tables.prefix(n)], [provider.asn, 100_000 + n], tags))

    announce(communities=200)
    wait_equal(lambda: sum(each["received"] for each in kestrel.query("show", "neighbors")),
               LONG_ROUTES + 1)
    if cause == "reload":
        kestrel.more_config = rule
        kestrel.reload()
    else:
        announce(communities=180)
    kestrel.ctl("wait", "settled")
    assert not bystander.session.ended.is_set()
