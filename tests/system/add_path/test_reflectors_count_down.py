"""Two mutual ADD-PATH clients that each prefer the other's route come to rest (bug 810)."""

import time

import pytest

from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_for


@pytest.mark.parametrize("with_rule", [2, 1], ids=["trigger", "control"])
def test_the_reflectors_come_to_rest(network: Network, with_rule: int) -> None:
    reflectors = [Kestrel(network, 64500) for _ in range(2)]
    borders, customers = [], []
    for index, reflector in enumerate(reflectors):
        reflector.more_config = "[[policy.prefer]]\nset_preference = 200\n"
        keys = reflector.add_neighbor(reflectors[1 - index], None, add_path="both",
                                      reflector_client=True)
        if index < with_rule:
            keys["import"] = "prefer"
        borders.append(Speaker(network, 64500).attach(reflector, None, reflector_client=True))
        customers.append(Speaker(network, 64510 + index).attach(reflector, "customer"))
    for reflector, border, customer in zip(reflectors, borders, customers):
        reflector.start()
        for speaker in border, customer:
            speaker.connect(reflector)
            end_table(speaker)
    reflectors[0].wait_established(reflectors[1])
    for index, border in enumerate(borders):
        border.announce(PREFIX, path=(64502, 64550, 64600) if index else (64501, 64600))

    def counts() -> list[int]:
        return [*(one.neighbor(other)["updates_received"]
                  for one, other in (reflectors, reflectors[::-1])),
                *(len(speaker.session.updates) for speaker in borders + customers)]

    def is_at_rest() -> bool:
        before = counts()
        time.sleep(5)
        return counts() == before

    for speaker in customers:
        speaker.wait_route(PREFIX)
    wait_for(is_at_rest, "the reflectors to come to rest")
