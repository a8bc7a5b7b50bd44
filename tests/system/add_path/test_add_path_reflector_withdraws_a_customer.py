"""A peer's route does not stand in for a customer's while that waits for the kernel (bug 850).

A reflector's client holds both. If it lost the customer's route before the successor came, it would
turn to the peer's, and withdraw the prefix from its provider.
"""

import time

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX, end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

PREFIXES = [f"20.{number // 256}.{number % 256}.0/24" for number in range(900)]
CUSTOMER = 64501


def withdrawals_at_provider(network: Network, has_add_path: bool, has_fib: bool) -> int:
    core, regional, east, west, transit = routers = [Kestrel(network) for _ in range(5)]
    for reflector, client in ((core, regional), (regional, east), (regional, west)):
        reflector.add_neighbor(client, None, reflector_client=True)
        client.add_neighbor(reflector, None)
    core.add_neighbor(transit, None, reflector_client=True, add_path="send")
    transit.add_neighbor(core, None, add_path="receive" if has_add_path else "off")
    core.more_config = "[fib]\n" if has_fib else ""
    peer = Speaker(network, 64502).attach(core, "peer")
    first_link = Speaker(network, CUSTOMER).attach(east, "customer")
    second_link = Speaker(network, CUSTOMER).attach(west, "customer")
    provider = Speaker(network, 64503).attach(transit, "provider")
    attached: list[list[Speaker]] = [[peer], [], [first_link], [second_link], [provider]]
    for router, speakers in zip(routers, attached):
        start_with(router, *speakers)
        for speaker in speakers:
            end_table(speaker)
    for router in routers:
        wait_equal(lambda: router.summary()["established"], len(router.neighbors))
    first_link.announce(*PREFIXES, path=(CUSTOMER, CUSTOMER))
    wait_equal(lambda: len(provider.routes()), len(PREFIXES))
    peer.announce(*PREFIXES, path=(peer.asn, CUSTOMER))
    wait_equal(lambda: core.neighbor(peer)["accepted"], len(PREFIXES))
    wait_equal(lambda: transit.neighbor(core)["accepted"], len(PREFIXES) * (1 + has_add_path))
    for router in routers:
        router.wait_settled()

    second_link.announce(*PREFIXES, path=(CUSTOMER,))
    wait_equal(provider.routes, dict.fromkeys(PREFIXES, (transit.asn, CUSTOMER)))
    return len(withdrawn_from(provider))


def test_add_path_reflector_withdraws_a_customer(network: Network) -> None:
    assert withdrawals_at_provider(network, True, True) == 0


@pytest.mark.parametrize("has_add_path, has_fib", [(False, True), (True, False)])
def test_control(network: Network, has_add_path: bool, has_fib: bool) -> None:
    assert withdrawals_at_provider(network, has_add_path, has_fib) == 0


class Reflector:
    """Its client holds the routes of a customer and of a peer."""

    def __init__(self, network: Network) -> None:
        self.kestrel = kestrel = Kestrel(network)
        kestrel.more_config = "[fib]\n"
        self.peer = Speaker(network, 64502).attach(kestrel, "peer")
        self.first = Speaker(network, CUSTOMER).attach(kestrel, "customer")
        self.second = Speaker(network, 64504).attach(kestrel, "customer")
        self.client = PathSpeaker(network, kestrel.asn, kestrel, None, RECEIVE,
                                  reflector_client=True)
        speakers = self.peer, self.first, self.second, self.client
        start_with(kestrel, *speakers)
        self.peer.announce(PREFIX, path=(self.peer.asn, 7))
        self.first.announce(PREFIX, path=(CUSTOMER, 8, 7))
        for speaker in speakers:
            end_table(speaker)
        wait_equal(self.exits, [CUSTOMER, self.peer.asn])
        kestrel.wait_settled()

    def exits(self) -> list[int]:
        return [path[0] for path in paths_at(self.client).get(PREFIX, [])]

    def announce(self, speaker: Speaker) -> None:
        speaker.announce(PREFIX, path=(speaker.asn, 7))
        wait_equal(lambda: self.kestrel.neighbor(speaker)["accepted"], 1)


def test_the_old_route_stays_until_its_deadline(network: Network) -> None:
    reflector = Reflector(network)
    with frozen_thread(reflector.kestrel.process.pid, "kernel"):
        reflector.announce(reflector.second)
        reflector.first.withdraw(PREFIX)
        lost = time.monotonic()
        time.sleep(2)
        assert reflector.exits() == [CUSTOMER, reflector.peer.asn]
        wait_equal(reflector.exits, [reflector.peer.asn])
        assert time.monotonic() - lost < 9 + 5
    wait_equal(reflector.exits, [reflector.peer.asn, reflector.second.asn])


def test_a_dead_route_goes_at_once_if_the_peers_is_its_successor(network: Network) -> None:
    reflector = Reflector(network)
    with frozen_thread(reflector.kestrel.process.pid, "kernel"):
        reflector.first.withdraw(PREFIX)
        wait_equal(reflector.exits, [reflector.peer.asn], patience=5)


def test_a_dead_spare_goes_at_once(network: Network) -> None:
    reflector = Reflector(network)
    with frozen_thread(reflector.kestrel.process.pid, "kernel"):
        reflector.announce(reflector.second)
        reflector.peer.withdraw(PREFIX)
        wait_equal(reflector.exits, [CUSTOMER], patience=5)
