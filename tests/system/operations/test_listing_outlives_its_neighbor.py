"""A listing of one neighbor's routes never goes on with those of its successor."""

from harness import tables
from harness.control import RawClient
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

ROUTES = 50_000


def test_a_stalled_listing_ends_with_an_error(network: Network) -> None:
    kestrel = Kestrel(network)
    first = Speaker(network, 64501).attach(kestrel, "provider")
    other = Speaker(network, 64503).attach(kestrel, "provider")
    start_with(kestrel, first, other)
    for speaker in first, other:
        speaker.send(tables.announcements(speaker, range(ROUTES)))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], ROUTES)
    client = RawClient.asking(kestrel, "show", "offers", "--neighbor", first.address)
    records = client.records()
    next(records)

    del kestrel.neighbors[0]
    kestrel.reload()
    kestrel.wait_settled()
    second = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.reload()
    second.connect(kestrel)
    second.send(tables.announcements(second, range(ROUTES)))
    wait_equal(lambda: kestrel.neighbor(second)["received"], ROUTES)

    assert {record["neighbor"] for record in records} == {first.address}
    assert client.ending and "a reload has removed" in client.ending[1]
