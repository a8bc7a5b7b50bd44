"""What a slow reader with a backlog of replacements must still get promptly."""

import time

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

TABLE = 100_000
SOME = range(TABLE, TABLE + 50)
RULES = ('[[policy.out]]\nif.community = "64500:1"\nthen = "reject"\n'
         '[[policy.other]]\nif.origin_as = 7\nthen = "reject"\n')


class Backlog:
    def __init__(self, network: Network, holds_some: bool) -> None:
        self.kestrel = kestrel = Kestrel(network)
        self.provider = provider = Speaker(network, 64501).attach(kestrel, "provider")
        self.slow = slow = Speaker(network, 64503).attach(kestrel, "customer", export="out")
        idle = Speaker(network, 64504).attach(kestrel, "peer")
        kestrel.more_config = RULES
        slow.receive_buffer = 32_768
        first, second = (tables.announcements(provider, range(TABLE), 1, it) for it in (1, 2))
        start_with(kestrel, provider, slow, idle)
        provider.send(first + tables.announcements(provider, SOME, 1) * holds_some)
        wait_equal(lambda: len(slow.session.routes), TABLE + len(SOME) * holds_some)
        slow.bytes_per_second = 100_000
        provider.send(second)  # every path changes once
        time.sleep(3)

    def seconds_until_it_holds(self, count: int) -> float:
        started = time.monotonic()
        wait_equal(lambda: sum(tables.prefix(it) in self.slow.session.routes for it in SOME),
                   count, 150)
        waited = time.monotonic() - started
        print(f"waited {waited:.1f} s; backlog {self.kestrel.neighbor(self.slow)['backlog']}")
        self.kestrel.assert_never_reset(self.slow)
        return waited


def seconds_for_new_routes(network: Network, new_policy: bool) -> float:
    it = Backlog(network, holds_some=False)
    if new_policy:  # for a third neighbor, which offers nothing
        it.kestrel.neighbors[2]["import"] = "other"
    it.kestrel.reload()
    time.sleep(11)
    it.provider.send(tables.announcements(it.provider, SOME, 1))
    return it.seconds_until_it_holds(len(SOME))


def test_new_routes_after_an_unrelated_reload(network: Network) -> None:
    assert seconds_for_new_routes(network, new_policy=True) < 15


def test_new_routes_after_an_unrelated_reload_control(network: Network) -> None:
    assert seconds_for_new_routes(network, new_policy=False) < 15


def seconds_for_withdrawals(network: Network, community: bytes) -> float:
    it = Backlog(network, holds_some=True)
    it.provider.send(b"".join(it.provider.announcement(
        [tables.prefix(index)], [64501, index], {wire.COMMUNITIES: community}) for index in SOME))
    return it.seconds_until_it_holds(0)


def test_withdrawal_of_what_the_filter_now_forbids(network: Network) -> None:
    assert seconds_for_withdrawals(network, wire.u16(64500, 1)) < 14


def test_withdrawal_of_what_the_filter_now_forbids_control(network: Network) -> None:
    assert seconds_for_withdrawals(network, wire.u16(65535, 65281)) < 14  # NO_EXPORT
