"""A slow reader is rid of a few dead routes before the many that have only been beaten.

It holds 100,000 routes of one source. A rival beats them, and keeps changing its paths. The source
then withdraws or replaces 50, either of those or of others. Beside a prompt reader, the holders of
each prefix have different routes.
"""

import threading
import time

import pytest

from harness import tables
from harness.add_path import RECEIVE, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

DEADLINE = 9 + 5
BEATEN = range(100_000)
DEAD = {"beaten and withdrawn": BEATEN[500::2000], "beaten and replaced": BEATEN[1500::2000],
        "withdrawn": range(200_000, 200_050), "replaced": range(300_000, 300_050)}
OTHERS = [*DEAD["withdrawn"], *DEAD["replaced"]]


@pytest.mark.parametrize("kind", ["alone", "beside_a_prompt_reader", "add_path", "client"])
def test_dead_routes_go_first(network: Network, kind: str) -> None:
    kestrel = Kestrel(network, 64500)
    upstream, downstream = ["route-server-client"] * 2 if kind == "client" else [
        "provider", "customer"]
    rival, source, backup = (Speaker(network, asn).attach(kestrel, upstream)
                             for asn in (64501, 64502, 64503))  # the earlier wins a tie
    reader = PathSpeaker(network, 64504, kestrel, downstream, RECEIVE * (kind == "add_path"))
    reader.receive_buffer = 16384
    prompt = [Speaker(network, 64505).attach(kestrel, downstream)
              for _ in range(kind == "beside_a_prompt_reader")]
    start_with(kestrel, rival, source, backup, reader, *prompt)
    source.send(tables.announcements(source, BEATEN, per_set=5))
    for speaker in source, backup:
        speaker.send(tables.announcements(speaker, OTHERS, per_set=1))
    versions = [tables.announcements(rival, BEATEN, 5, version) for version in (1, 2)]

    def held() -> dict[str, int]:
        def is_held(index: int) -> bool:
            route = reader.session.routes.get(tables.prefix(index) + "#1" * (kind == "add_path"))
            return route is not None and source.asn in route.path and route.path[-1] == 1
        return {name: sum(map(is_held, indexes)) for name, indexes in DEAD.items()}

    wait_equal(lambda: len(reader.session.routes), len(BEATEN) + len(OTHERS))
    wait_equal(held, dict.fromkeys(DEAD, 50))
    reader.bytes_per_second = 60_000
    done = threading.Event()

    def churn() -> None:
        while not done.is_set():
            rival.send(versions[0])
            versions.reverse()
            done.wait(2)

    thread = threading.Thread(target=churn)
    thread.start()
    try:
        time.sleep(3)
        source.send(b"".join(
            tables.withdrawals(indexes) if name.endswith("withdrawn")
            else tables.announcements(source, indexes, 1, 2) for name, indexes in DEAD.items()))
        wait_equal(held, dict.fromkeys(DEAD, 0), DEADLINE)
    finally:
        done.set()
        thread.join()
        reader.bytes_per_second = None
    kestrel.assert_never_reset(source, reader)


def test_a_loss_passes_its_own_sources_earlier_losses(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    source, backup = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = Speaker(network, 64504).attach(kestrel, "customer")
    reader.receive_buffer = 16384
    start_with(kestrel, source, backup, reader)
    many = range(100_000)
    for speaker in source, backup:
        speaker.send(tables.announcements(speaker, [*many, *OTHERS], per_set=5))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], len(many) + len(OTHERS))
        wait_equal(lambda: len(reader.session.routes), len(many) + len(OTHERS))
    reader.bytes_per_second = 40_000
    source.send(tables.withdrawals(many))
    time.sleep(2)
    source.send(tables.withdrawals(OTHERS))
    time.sleep(DEADLINE)
    held = [reader.session.routes.get(tables.prefix(index)) for index in OTHERS]
    kestrel.assert_never_reset(source, reader)
    assert not any(route and source.asn in route.path for route in held)


def test_early_losses_keep_their_place_before_a_later_backlog(network: Network) -> None:
    count, gap, size = 20_000, 3, 100_000
    kestrel = Kestrel(network)
    source, backup = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = Speaker(network, 64504).attach(kestrel, "customer")
    reader.receive_buffer = 16384
    start_with(kestrel, source, backup, reader)
    many, early = range(size), range(size, size + count)
    for speaker in source, backup:
        speaker.send(tables.announcements(speaker, [*many, *early], per_set=5))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], size + count)
        wait_equal(lambda: len(reader.session.routes), size + count)
    kestrel.wait_settled()
    later = tables.withdrawals(many)
    reader.bytes_per_second = 40_000

    source.send(tables.withdrawals(early))
    time.sleep(gap)
    source.send(later)
    time.sleep(DEADLINE - gap)

    held = [reader.session.routes.get(tables.prefix(index)) for index in early]
    reader.bytes_per_second = None
    kestrel.assert_never_reset(source, reader)
    dead = sum(route is not None and source.asn in route.path for route in held)
    assert dead == 0
