"""A customer with no list and no limit cannot pass the Internet's table on to our providers."""

from collections.abc import Iterable

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

LIMIT = 4000
PREFIX_LIMIT_REACHED = wire.Notification(6, 1)


def prefix_of(number: int) -> str:
    return f"11.{number >> 8}.{number & 255}.0/24"


class Carrier:
    def __init__(self, network: Network, more_config: str = "", **keys: object) -> None:
        self.kestrel = Kestrel(network)
        self.kestrel.more_config = more_config
        self.kestrel.host.write("list", "11.0.0.0/8 le 24\n")
        self.customer = Speaker(network, 64501).attach(self.kestrel, "customer", **keys)
        self.provider = Speaker(network, 64502).attach(self.kestrel, "provider")
        start_with(self.kestrel, self.customer, self.provider)

    def announce(self, origins: Iterable[int], first_prefix: int = 0) -> None:
        """One prefix for each."""
        self.customer.send(b"".join(
            self.customer.announcement([prefix_of(number)], [64501, 100_000 + origin])
            for number, origin in enumerate(origins, first_prefix)))

    def wait_passed_on(self, count: int) -> None:
        wait_equal(lambda: len(self.provider.routes()), count)
        self.kestrel.assert_never_reset(self.customer)

    def wait_stopped(self) -> None:
        assert self.customer.wait_notification() == PREFIX_LIMIT_REACHED
        self.kestrel.wait_settled()
        wait_equal(self.provider.routes, {})
        assert "set max_prefixes" in self.kestrel.neighbor(self.customer)["last_error"]


def test_one_origin_too_many_ends_the_session_and_never_goes_out(network: Network) -> None:
    carrier = Carrier(network)
    carrier.announce([*range(LIMIT), *range(LIMIT)])
    carrier.wait_passed_on(2 * LIMIT)

    carrier.announce([LIMIT], first_prefix=2 * LIMIT)

    carrier.wait_stopped()
    assert all(prefix_of(2 * LIMIT) not in update.announced
               for update in carrier.provider.session.updates)


def test_our_own_table_sent_back_is_no_leak_and_hides_none(network: Network) -> None:
    """FRR sends it back unless it has an export filter."""
    carrier = Carrier(network)
    carrier.customer.send(b"".join(
        carrier.customer.announcement([prefix_of(2 * LIMIT + n)], [64501, 64500, 200_000 + n])
        for n in range(2 * LIMIT)))
    carrier.announce(range(LIMIT))
    carrier.wait_passed_on(LIMIT)

    carrier.announce([LIMIT], first_prefix=LIMIT)
    carrier.wait_stopped()


def test_paths_through_another_as_of_ours_count_since_a_reload_may_give_it_up(
        network: Network) -> None:
    carrier = Carrier(network)
    carrier.kestrel.settings["other_asns"] = [64999]
    carrier.kestrel.reload()
    carrier.customer.send(b"".join(
        carrier.customer.announcement([prefix_of(n)], [64501, 64999, 200_000 + n])
        for n in range(LIMIT + 1)))
    carrier.wait_stopped()


@known_race("bug 903")
@pytest.mark.parametrize("keys, count", [({"max_prefixes": 100}, 101),
                                         ({"local_as": 64999}, LIMIT + 1)],
                         ids=["max_prefixes", "from_another_session"])
def test_our_own_table_sent_back_trips_no_limit(network: Network, keys: dict[str, int],
                                                count: int) -> None:
    carrier = Carrier(network, "", **keys)
    carrier.customer.send(b"".join(
        carrier.customer.announcement([prefix_of(n)], [64501, 64500, 200_000 + n])
        for n in range(count)))

    def has_read_all() -> bool:
        session = carrier.kestrel.neighbor(carrier.customer)
        return bool(session["flaps"] or session["received"] == count)

    wait_for(has_read_all, "the routes")
    carrier.kestrel.wait_settled()
    flaps = carrier.kestrel.neighbor(carrier.customer)["flaps"]
    with symptom():
        assert flaps == 0


def test_a_leak_that_is_over_does_not_count_against_a_later_limit(network: Network) -> None:
    carrier = Carrier(network, max_prefixes=20_000)
    carrier.announce(range(3 * LIMIT))
    carrier.wait_passed_on(3 * LIMIT)
    carrier.customer.send(b"".join(
        carrier.customer.announcement([prefix_of(number)], [64501, 100_000 + number, 7])
        for number in range(3 * LIMIT)))
    wait_equal(lambda: {path[-1] for path in carrier.provider.routes().values()}, {7})

    del carrier.kestrel.neighbors[0]["max_prefixes"]
    carrier.kestrel.reload()

    carrier.wait_passed_on(3 * LIMIT)


def test_origins_that_have_gone_do_not_count(network: Network) -> None:
    carrier = Carrier(network)
    for first in range(0, 3 * LIMIT, LIMIT):
        carrier.announce(range(first, first + LIMIT))
        wait_equal(lambda: carrier.provider.routes().get(prefix_of(LIMIT - 1), ())[-1:],
                   (100_000 + first + LIMIT - 1,))
    carrier.wait_passed_on(LIMIT)

    carrier.customer.disconnect()
    wait_equal(carrier.provider.routes, {})
    carrier.customer.connect(carrier.kestrel)
    carrier.announce(range(LIMIT))
    wait_equal(lambda: len(carrier.provider.routes()), LIMIT)


@pytest.mark.parametrize("keys", [{"max_prefixes": 5000}, {"max_prefixes_ipv4": 5000},
                                  {"allow_prefixes_file": "list"},
                                  {"allow_origins": "100000-200000"}, {"import": "listed"}],
                         ids=str)
def test_a_list_or_a_limit_takes_its_place(network: Network, keys: dict[str, object]) -> None:
    carrier = Carrier(network, "[policy]\nlisted = [{if.prefix = '11.0.0.0/8 le 24', "
                               "then = 'accept'}, {then = 'reject'}]", **keys)
    carrier.announce(range(5000))
    carrier.wait_passed_on(5000)


@pytest.mark.parametrize("keys", [{"max_prefixes_ipv6": 10}, {"import": "tidy"}], ids=str)
def test_what_does_not_bound_the_table_does_not(network: Network, keys: dict[str, object]) -> None:
    carrier = Carrier(network, "[policy]\ntidy = {if.prefix = '10.0.0.0/8 le 32', then = 'reject'}",
                      **keys)
    carrier.announce(range(LIMIT + 11))
    carrier.wait_stopped()


LISTED = "{unless.prefix = '11.0.0.0/8 le 24', then = 'reject'}"


@pytest.mark.parametrize("rules", [
    "{unless.prefix = '0.0.0.0/0 le 24', then = 'reject'}",
    "{unless.prefix = ['0.0.0.0/1 le 24', '128.0.0.0/1 le 24'], then = 'reject'}",
    "{unless.as_path = '64501 *', then = 'reject'}",
    "{unless.origin_as = '1-4199999999', then = 'reject'}",
    "{unless.path_longer_than = 9, then = 'accept'}, " + LISTED])
def test_rules_that_let_the_whole_table_in_are_no_list(network: Network, rules: str) -> None:
    carrier = Carrier(network, f"[policy]\nwide = [{rules}]", **{"import": "wide"})
    carrier.announce(range(LIMIT + 1))
    carrier.wait_stopped()


def test_nor_is_a_file_that_does(network: Network) -> None:
    carrier = Carrier(network, allow_prefixes_file="list")
    carrier.announce(range(LIMIT + 1))
    carrier.wait_passed_on(LIMIT + 1)
    carrier.kestrel.host.write("list", "0.0.0.0/0 le 24\n")
    carrier.kestrel.reload()
    carrier.wait_stopped()


@pytest.mark.parametrize("origins", [5000, 12_000])
def test_plan_foresees_that_dropping_the_limit_ends_the_session(network: Network,
                                                                origins: int) -> None:
    carrier = Carrier(network, max_prefixes=origins)
    carrier.announce(range(origins))
    carrier.wait_passed_on(origins)

    del carrier.kestrel.neighbors[0]["max_prefixes"]
    carrier.kestrel.write_config()

    assert f"more than {LIMIT} origin ASes" in carrier.kestrel.ctl("plan")
    carrier.kestrel.reload()
    carrier.wait_stopped()

    carrier.kestrel.ctl("enable", carrier.customer.address)
    carrier.customer.connect(carrier.kestrel)
    carrier.announce([*range(LIMIT), *range(LIMIT)])
    wait_equal(lambda: len(carrier.provider.routes()), 2 * LIMIT)


def test_only_a_list_stops_a_small_leak(network: Network) -> None:
    carrier = Carrier(network)
    leaked = "12.0.0.0/24"
    carrier.announce([0])
    carrier.customer.announce(leaked, path=[64501, 3356, 100_000])  # its other provider's
    carrier.wait_passed_on(2)

    carrier.kestrel.neighbors[0]["allow_prefixes_file"] = "list"
    carrier.kestrel.reload()

    wait_equal(lambda: set(carrier.provider.routes()), {prefix_of(0)})
