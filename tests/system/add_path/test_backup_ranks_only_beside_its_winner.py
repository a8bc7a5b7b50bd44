"""A backup keeps a rank only at a neighbor that offers the route that beats it (bugs 642, 926)."""

import pytest

from harness import wire
from harness.border import PREFIX
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

KESTRELS_CAPABILITY = wire.capability(240, b"KRFL\1")


class Spare:
    """Its provider's route has preference 100 and a path of two ASes."""

    def __init__(self, network: Network, is_beside_kestrels: bool = False) -> None:
        self.kestrel = Kestrel(network)
        self.others = [Speaker(network, 64500).attach(self.kestrel, None, send_backup=True)
                       for _ in range(3)]
        for other in self.others:
            other.capabilities += KESTRELS_CAPABILITY if is_beside_kestrels else b""
        provider = Speaker(network, 64501).attach(self.kestrel, "provider")
        start_with(self.kestrel, provider, *self.others)
        provider.announce(PREFIX, path=(64501, 64511))
        self.wait_sent(100, 100, 100)

    def wait_sent(self, *preferences: int) -> None:
        wait_equal(lambda: [other.wait_route(PREFIX).value(wire.LOCAL_PREF)
                            for other in self.others], [wire.u32(it) for it in preferences])


def test_the_rank_follows_what_each_border_offers(network: Network) -> None:
    spare = Spare(network)
    best, second, third = spare.others
    best.announce(PREFIX, path=(64511,), more={wire.LOCAL_PREF: wire.u32(200)})
    third.announce(PREFIX, path=(64503, 64510, 64511))
    spare.wait_sent(100, 0, 0)
    second.announce(PREFIX, path=(64511,))
    spare.wait_sent(100, 100, 0)
    best.withdraw(PREFIX)
    spare.wait_sent(0, 100, 0)
    second.withdraw(PREFIX)
    spare.wait_sent(100, 100, 100)


@pytest.mark.parametrize("is_kestrel, reflectors, sent", [(True, 1, 100), (True, 2, 0),
                                                          (False, 1, 0)])
def test_only_a_kestrel_next_to_the_border_is_trusted_to_rank_it(
        network: Network, is_kestrel: bool, reflectors: int, sent: int) -> None:
    spare = Spare(network, is_kestrel)
    spare.others[0].announce(PREFIX, path=(64502, 64510, 64511), more={
        wire.LOCAL_PREF: wire.u32(200), wire.ORIGINATOR_ID: wire.packed("10.9.9.9"),
        wire.CLUSTER_LIST: wire.u32(*range(1, reflectors + 1))})
    spare.wait_sent(sent, 0, 0)
