"""What became of a prefix, how old routes are, and how often sessions fell."""

import time
from collections.abc import Callable

from harness import tables
from harness.control import failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

A, B = "192.0.2.0/24", "198.51.100.0/24"


def story(kestrel: Kestrel, prefix: str) -> list[tuple[str, str]]:
    return [(line.get("change", ""), line["cause"]) for line in kestrel.query("history", prefix)]


def test_history_tells_each_change_with_its_time_and_cause(network: Network) -> None:
    kestrel = Kestrel(network)
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    shop = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, carrier, shop)
    assert story(kestrel, A) == [] and "has had no route" in kestrel.ctl("history", A)

    def reject_the_carrier() -> None:
        kestrel.neighbors[0]["import"] = "none"
        kestrel.more_config = '[[policy.none]]\nthen = "reject"'
        kestrel.reload()

    steps: list[tuple[Callable[[], None], str, str, Speaker, list[int] | None]] = [
        (lambda: carrier.announce(A), "came", "announced", carrier, [64501]),
        (lambda: carrier.announce(A, path=[64501, 7]), "changed", "updated", carrier, [64501, 7]),
        (lambda: shop.announce(A), "changed", "announced", shop, [64502]),
        (lambda: shop.withdraw(A), "changed", "withdrawn", shop, [64501, 7]),
        (lambda: shop.announce(A), "changed", "announced", shop, [64502]),
        (lambda: shop.announce(A, path=[64502, 64500]), "changed", "rejected", shop, [64501, 7]),
        (lambda: shop.announce(A), "changed", "announced", shop, [64502]),
        (shop.disconnect, "changed", "session_lost", shop, [64501, 7]),
        (reject_the_carrier, "went", "reassessed", carrier, None)]
    for count, (act, change, cause, neighbor, path) in enumerate(steps, 1):
        before = time.time_ns()
        act()
        wait_equal(lambda: len(story(kestrel, A)), count)
        last = kestrel.query("history", A)[-1]
        assert (last["change"], last["cause"], last["neighbor"], last.get("as_path")) == (
            change, cause, neighbor.address, path)
        assert before - 2e6 < last["time_ns"] < time.time_ns() + 2e6
    assert f"lost the session with {shop.address} (" in kestrel.ctl("history", A)
    assert (kestrel.neighbor(carrier)["flaps"], kestrel.neighbor(shop)["flaps"]) == (0, 1)
    assert "is not a prefix" in failure(kestrel, "history", "192.0.2.1/24")


def routes_in(kestrel: Kestrel, subject: str) -> list[tuple[str, object, object]]:
    return [(line["cause"], line.get("from"), line.get("as_path"))
            for line in kestrel.query("history", subject)]


def test_an_address_has_the_history_of_the_prefixes_that_carried_it(network: Network) -> None:
    kestrel = Kestrel(network)
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, carrier)

    def changes(address: str) -> list[tuple[str, str]]:
        return [(line["prefix"], line["change"]) for line in kestrel.query("history", address)]

    assert "192.0.2.7 has had no route" in kestrel.ctl("history", "192.0.2.7")
    half, six = "192.0.2.0/25", "2001:db8::/32"
    for prefix in ("0.0.0.0/0", A, half, six):
        carrier.announce(prefix)
    carrier.announce("192.0.2.0/26", path=[64501, 64500])  # rejected, so it never carried anything
    wait_equal(lambda: len(kestrel.routes()), 4)
    assert changes("192.0.2.7") == [(half, "came")]
    assert changes("2001:db8::7") == [(six, "came")]
    carrier.withdraw(half)
    wait_equal(lambda: changes("192.0.2.7"), [(half, "came"), (half, "went"), (A, "came")])
    text = kestrel.ctl("history", "192.0.2.7")
    assert f"{half}:\n" in text and f"{A}:\n" in text


def test_lines_of_large_events_name_the_neighbor_and_the_path(network: Network) -> None:
    size = 3200
    kestrel = Kestrel(network)
    shop = Speaker(network, 64501).attach(kestrel, "customer")
    carriers = [Speaker(network, asn).attach(kestrel, "provider") for asn in (64502, 64503)]
    start_with(kestrel, shop, *carriers)
    shop.send(tables.announcements(shop, range(size)))
    wait_equal(lambda: kestrel.summary()["routes"], size)
    for carrier, half in zip(carriers, (range(size // 2), range(size // 2, size))):
        carrier.send(tables.announcements(carrier, half))
        wait_equal(lambda: kestrel.neighbor(carrier)["accepted"], size // 2)
    last = tables.prefix(size - 1)
    assert routes_in(kestrel, last) == [("announced", shop.address, [64501, 103180, 1])]

    shop.announce(last, path=[64501, 7])
    wait_equal(lambda: routes_in(kestrel, last), [("announced", shop.address, [64501, 103180, 1]),
                                                  ("updated", shop.address, [64501, 7])])
    shop.disconnect()
    wait_equal(lambda: routes_in(kestrel, last)[2:],
               [("session_lost", carriers[1].address, [64503, 103180, 1])])

    shop.connect(kestrel)
    shop.send(tables.announcements(shop, range(size)))
    wait_equal(lambda: kestrel.neighbor(shop)["accepted"], size)
    for index, carrier in ((20, carriers[0]), (size - 21, carriers[1])):
        lines = routes_in(kestrel, tables.prefix(index))
        assert [line[1] for line in lines] == [shop.address, carrier.address, shop.address]
        assert lines[-1][2] == [64501, 100_000 + index // 20 * 20, 1]


def test_prefixes_with_one_route_keep_their_own_ages(network: Network) -> None:
    kestrel = Kestrel(network)
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, carrier)
    for count, prefix in enumerate((A, B), 1):
        carrier.announce(prefix)
        wait_equal(lambda: len(kestrel.routes()), count)
    carrier.announce(A)  # the same again is no change
    kestrel.wait_settled()
    ages = {route["prefix"]: route["changed_ns"] for route in kestrel.query("show", "routes")}
    assert ages == {prefix: kestrel.query("history", prefix)[0]["time_ns"] for prefix in (A, B)}
    assert ages[A] < ages[B] == kestrel.query("show", "route", B)[0]["changed_ns"]
    assert "s ago)" in kestrel.ctl("show", "routes") and "s ago)" in kestrel.ctl("explain", A)


def test_a_lost_table_is_one_entry_and_a_small_history_admits_its_gaps(network: Network) -> None:
    size = 50_000
    kestrel = Kestrel(network, originate=[A])
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, carrier)
    carrier.send(tables.announcements(carrier, range(size)))
    wait_equal(lambda: kestrel.summary()["routes"], size + 1)
    carrier.disconnect()
    wait_equal(lambda: kestrel.summary()["routes"], 1)
    for index in (0, size - 1):
        assert story(kestrel, tables.prefix(index)) == [
            ("came", "announced"), ("went", "session_lost")]
        assert kestrel.query("history", tables.prefix(index))[-1]["prefixes"] == size

    kestrel.settings["history_kib"] = 1
    kestrel.write_config()
    assert "history_kib" in failure(kestrel, "reload")
    kestrel.settings["history_kib"] = 16
    kestrel.reload()
    carrier.connect(kestrel)
    # Updates that arrive together make only one change. So many changes fill more than 16 KiB.
    for origin in range(107, 6, -1):
        carrier.announce(B, path=[64501, origin])
        wait_equal(lambda: kestrel.routes().get(B), (64501, origin))
    assert story(kestrel, A)[0] == ("", "forgotten")
    kestrel.wait_settled()
    own = kestrel.query("show", "route", A)[0]
    assert "changed_ns" not in own and own["unchanged_since_ns"] > 0
    assert routes_in(kestrel, A)[-1][1:] == (None, [])
    assert routes_in(kestrel, B)[-1][1:] == (carrier.address, [64501, 7])
