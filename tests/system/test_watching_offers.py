"""`watch --offers` tells of every neighbor's routes, and `show churn` of the busiest best ones."""

import itertools
from collections.abc import Iterator

from harness import tables, wire
from harness.add_path import SEND, PathSpeaker
from harness.control import RawClient, failure
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

A, B = "192.0.2.0/24", "198.51.100.0/24"


def watch(kestrel: Kestrel, *options: str) -> Iterator[Record]:
    records = RawClient.asking(kestrel, "watch", "--offers", *options).records()
    assert next(records) == {"event": "watching"}
    return records


def gist(record: Record) -> tuple[object, ...]:
    return tuple(record.get(key) for key in ("event", "name", "prefix", "as_path", "accepted"))


def test_offers_that_lose_or_are_rejected_are_told_too(network: Network) -> None:
    kestrel = Kestrel(network)
    shop = Speaker(network, 64501).attach(kestrel, "customer", name="shop")
    feed = Speaker(network, 64502).attach(kestrel, "feed", name="feed")
    start_with(kestrel, shop, feed)
    news = watch(kestrel, "--within", A)
    shop.announce(A, B)
    assert gist(next(news)) == ("offer", "shop", A, [64501], True)
    feed.announce(A, path=[64502, 666])
    assert gist(next(news)) == ("offer", "feed", A, [64502, 666], True)
    feed.withdraw(A)
    withdrawal = next(news)
    assert gist(withdrawal) == ("offer_withdrawn", "feed", A, None, None)
    assert withdrawal["neighbor"] == feed.address
    shop.announce(A, path=[64501, kestrel.asn])
    assert gist(next(news)) == ("offer", "shop", A, [64501, kestrel.asn], False)
    shop.disconnect()
    assert [next(news)["event"] for _ in range(2)] == ["down", "offer_withdrawn"]
    assert "--sessions" in failure(kestrel, "watch", "--offers", "--sessions")


def test_routes_that_come_by_catalog_are_told(network: Network) -> None:
    prefixes = [tables.prefix(index) for index in range(300)]
    kestrel, shop = Kestrel(network), Kestrel(network, 64501, originate=prefixes)
    kestrel.add_neighbor(shop, "customer", bfd=False)
    shop.add_neighbor(kestrel, "provider", bfd=False)
    kestrel.start()
    news = (record for record in watch(kestrel) if "prefix" in record)

    def expect_for_each(event: str) -> None:
        told = [next(news) for _ in prefixes]
        assert {(one["event"], one["prefix"]) for one in told} == {(event, one) for one in prefixes}
    shop.start()
    expect_for_each("offer")
    shop.kill()
    expect_for_each("offer_withdrawn")


def test_a_neighbors_paths_can_be_told_apart(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = PathSpeaker(network, 64501, kestrel, "peer", SEND)
    start_with(kestrel, speaker)
    news = watch(kestrel)
    speaker.offer(f"{A}#7", tail=[1])
    first = next(news)
    speaker.offer(f"{A}#8", tail=[2])
    second = next(news)
    assert (first["path_id"], second["path_id"]) == (7, 8)
    speaker.send(wire.withdrawal([f"{A}#8"]))
    assert next(news)["further_path"] == second["further_path"] and "further_path" not in first


def test_a_slow_reader_skips_to_the_latest_state_though_the_sender_is_replaced(
        network: Network) -> None:
    kestrel = Kestrel(network)
    old = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, old)
    news = watch(kestrel)
    count = 20_000
    for version in range(1, 6):
        old.send(tables.announcements(old, range(count), version=version))
        wait_equal(lambda: kestrel.paths("route", tables.prefix(count - 1))
                   .get(tables.prefix(count - 1), [0])[-1], version)
    kestrel.neighbors.clear()
    kestrel.reload()
    kestrel.wait_settled()
    new = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.reload()
    new.connect(kestrel)
    new.send(tables.announcements(new, range(count // 2)))
    wait_equal(lambda: kestrel.summary()["routes"], count // 2)

    expected = {(new.address, tables.prefix(index)) for index in range(count // 2)}
    held: set[tuple[str, str]] = set()
    lines = 0
    while len(held) != len(expected) or held != expected:
        record = next(news)
        lines += 1
        if "prefix" in record:
            key = record["neighbor"], record["prefix"]
            held.add(key) if record["event"] == "offer" else held.discard(key)
    assert lines < 3 * count


def test_churn_admits_that_the_history_is_short(network: Network) -> None:
    kestrel = Kestrel(network, history_kib=16)
    speaker = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, speaker)
    assert "at least" not in kestrel.ctl("show", "churn")
    versions = itertools.count(1)

    def change_until_full() -> bool:
        speaker.send(tables.announcements(speaker, range(100), per_set=1, version=next(versions)))
        return "at least" in kestrel.ctl("show", "churn")
    wait_for(change_until_full, "a full history")
    assert "`history_kib`" in kestrel.ctl("show", "churn")


def test_churn_names_the_busiest_prefixes_and_neighbors_first(network: Network) -> None:
    kestrel = Kestrel(network)
    restless = Speaker(network, 64501).attach(kestrel, "customer", name="restless")
    calm = Speaker(network, 64502).attach(kestrel, "peer", name="calm")
    start_with(kestrel, restless, calm)
    assert kestrel.query("show", "churn") == []
    calm.announce(B)
    restless.wait_route(B)
    for _ in range(3):
        restless.announce(A)
        wait_equal(lambda: kestrel.summary()["routes"], 2)
        restless.withdraw(A)
        wait_equal(lambda: kestrel.summary()["routes"], 1)
    assert [(line.get("prefix") or line["neighbor"], line["changes"])
            for line in kestrel.query("show", "churn")] == [
        (A, 6), (restless.address, 6), (B, 1), (calm.address, 1)]
    assert "restless" in kestrel.ctl("show", "churn")
