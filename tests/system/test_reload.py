"""A reload is all or nothing, resets only what must renegotiate, and sends only differences."""

import signal
from collections import Counter

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

COUNT = 3000
ALL = {tables.prefix(index) for index in range(COUNT)}


class Transit:
    """A provider's table flows through the daemon to a customer."""

    def __init__(self, network: Network, count: int = COUNT) -> None:
        self.kestrel = Kestrel(network)
        self.provider = Speaker(network, 64501).attach(self.kestrel, "provider")
        self.customer = Speaker(network, 64502).attach(self.kestrel, "customer")
        self.provider_keys, self.customer_keys = self.kestrel.neighbors
        self._seen = 0
        start_with(self.kestrel, self.provider, self.customer)
        self.provider.send(tables.announcements(self.provider, range(count)))
        wait_equal(lambda: len(self.customer.session.routes), count)
        self.news()

    def _updates(self) -> list[wire.Update]:
        """All but End-of-RIB markers, which the daemon does not count."""
        return [update for update in self.customer.session.updates
                if update.announced or update.withdrawn]

    def news(self) -> tuple[list[str], list[str]]:
        """What the customer was sent since the last call: announced, then withdrawn, sorted."""
        self.kestrel.wait_settled()
        sent = self.kestrel.neighbor(self.customer)["updates_sent"]
        wait_equal(lambda: len(self._updates()), sent)
        updates, self._seen = self._updates()[self._seen:], sent
        return (sorted(prefix for update in updates for prefix in update.announced),
                sorted(prefix for update in updates for prefix in update.withdrawn))

    def set_policy(self, rules: str) -> None:
        self.kestrel.more_config = f"[policy]\nrules = [{rules}]"
        self.kestrel.reload()

    def assert_never_reset(self) -> None:
        self.kestrel.assert_never_reset(self.provider, self.customer)


@pytest.fixture
def transit(network: Network) -> Transit:
    return Transit(network)


def within(first: int, count: int) -> list[str]:
    return sorted(tables.prefix(index) for index in range(first, first + count))


@pytest.mark.parametrize("direction", ["import", "export"])
def test_changing_policy_sends_exactly_the_differences(transit: Transit, direction: str) -> None:
    (transit.provider_keys if direction == "import" else transit.customer_keys)[direction] = "rules"
    reject = '{if.prefix = "1.1.0.0/16 le 24", then = "reject"}'
    transit.set_policy(reject)
    assert transit.news() == ([], within(256, 256))

    # Each run of 20 prefixes has its own path.
    tag = '{if.path_contains = 100040, add_communities = "1:1"}'
    transit.set_policy(f"{reject}, {tag}")
    assert transit.news() == (within(40, 20), [])

    transit.set_policy(f'{tag}, {{if.prefix = "1.1.128.0/17 le 24", then = "reject"}}')
    wait_equal(lambda: len(transit.customer.session.routes), COUNT - 128)
    assert transit.news() == (within(256, 128), [])
    transit.assert_never_reset()


def test_a_change_that_the_neighbor_cannot_see_sends_it_nothing(transit: Transit) -> None:
    transit.provider_keys["import"] = "rules"
    transit.set_policy("{set_preference = 90, set_med = 5}")
    assert transit.news() == ([], [])


def test_a_reload_that_means_the_same_is_invisible(transit: Transit) -> None:
    transit.kestrel.reload()
    transit.kestrel.settings["hold_time"] = 9
    transit.provider_keys.update(port=179, families=["ipv6", "ipv4"], ttl_security=False)
    del transit.customer_keys["relationship"]
    transit.customer_keys["group"] = "shops"
    transit.kestrel.more_config = '[group.shops]\nrelationship = "customer"'
    transit.kestrel.neighbors.reverse()
    transit.kestrel.reload()

    assert transit.news() == ([], [])
    transit.assert_never_reset()


def test_keys_that_need_no_renegotiation_reset_nothing(transit: Transit) -> None:
    transit.provider_keys.update(name="upstream", max_prefixes=COUNT, passive=False)
    transit.customer_keys.update(default_route=True, remove_private_as=True)
    transit.kestrel.reload()

    assert transit.news() == (["0.0.0.0/0", "::/0"], [])
    assert transit.kestrel.neighbor(transit.provider)["name"] == "upstream"
    transit.assert_never_reset()


def test_only_the_changed_neighbor_is_reset(transit: Transit) -> None:
    transit.customer_keys["hold_time"] = 30
    transit.kestrel.reload()

    assert transit.customer.wait_notification() == (6, 6)
    transit.customer.connect(transit.kestrel)
    wait_equal(lambda: set(transit.customer.routes()), ALL)
    transit.kestrel.assert_never_reset(transit.provider)


def test_a_removed_neighbor_is_told_and_its_routes_go(transit: Transit) -> None:
    transit.kestrel.neighbors.remove(transit.provider_keys)
    transit.kestrel.reload()

    assert transit.provider.wait_notification() == (6, 3)
    assert transit.news() == ([], sorted(ALL))
    transit.kestrel.assert_never_reset(transit.customer)


def test_a_bad_file_changes_nothing(transit: Transit) -> None:
    transit.kestrel.settings["originate"] = ["192.0.2.0/24"]
    transit.provider_keys["hold_time"] = 30
    transit.customer_keys["max_prefix"] = 5
    transit.kestrel.write_config()

    result = transit.kestrel.attempt("reload")
    assert result.returncode != 0 and 'did you mean "max_prefixes"' in result.stderr
    assert transit.news() == ([], [])
    transit.assert_never_reset()


def test_emptying_a_prefix_list_needs_force(transit: Transit) -> None:
    kestrel = transit.kestrel
    kestrel.host.write("list", "1.0.0.0/16 le 24")
    transit.provider_keys["allow_prefixes_file"] = "list"
    kestrel.reload()
    assert transit.news() == ([], within(256, COUNT - 256))

    kestrel.host.write("list", '{ "NN": [\n] }')
    kestrel.process.send_signal(signal.SIGHUP)
    wait_for(lambda: "to 0 entries" in kestrel.log(), "the refusal in the log")
    result = kestrel.attempt("reload")
    assert result.returncode != 0 and "--force" in result.stderr
    assert transit.news() == ([], [])

    kestrel.reload("--force")
    assert transit.news() == ([], within(0, 256))


def test_emptying_an_included_file_needs_force_but_deleting_it_does_not(network: Network) -> None:
    kestrel = Kestrel(network, include="*.neighbor")
    first, second = (
        kestrel.host.write(f"{host}.neighbor", f'[[neighbor]]\naddress = "{host}"\nasn = 64500\n')
        for host in (network.host().ipv4, network.host().ipv4))
    kestrel.host.write("spare.neighbor", "")
    kestrel.start()

    first.write_text("# generated\n")
    for command in ("plan", "reload"):
        result = kestrel.attempt(command)
        assert result.returncode != 0
        assert f"{first} would go from 1 to 0 entries" in result.stdout + result.stderr
    assert len(kestrel.query("show", "neighbors")) == 2

    kestrel.reload("--force")
    second.unlink()
    kestrel.reload()
    assert kestrel.query("show", "neighbors") == []


def test_a_reason_follows_its_rule_to_a_new_line(transit: Transit) -> None:
    transit.provider_keys["import"] = "rules"
    for blank_lines in (0, 7):
        transit.set_policy("\n" * blank_lines + '{then = "reject"}')
        transit.kestrel.wait_settled()
        line = len(transit.kestrel.write_config().read_text().splitlines())
        offer, = transit.kestrel.query("show", "route", tables.prefix(0))
        assert f"kestrel.toml:{line})" in offer["reason"]


def test_policy_that_changes_again_in_mid_delivery_ends_right(network: Network) -> None:
    transit = Transit(network, 40_000)
    transit.provider_keys["import"] = transit.customer_keys["export"] = "rules"
    transit.customer.reading.clear()
    for rules in ("{prepend = 1}", '{if.prefix = "1.0.0.0/10 le 24", then = "reject"}',
                  '{if.prefix = "1.64.0.0/10 le 24", then = "reject"}'):
        transit.set_policy(rules)
    transit.customer.reading.set()

    wait_equal(transit.customer.routes,
               {tables.prefix(index): (64500, 64501, 100_000 + index - index % 20, 1)
                for index in range(40_000) if not 16384 <= index < 32768})
    transit.assert_never_reset()


def test_a_refresh_during_the_first_transfer_brings_everything_again(network: Network) -> None:
    """The speaker does not offer graceful restart."""
    count = 100_000
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider)
    provider.send(tables.announcements(provider, range(count), per_set=5))
    wait_equal(lambda: kestrel.summary()["routes"], count)
    customer.receive_buffer = 4096
    customer.bytes_per_second = 20_000
    customer.connect(kestrel)
    wait_for(lambda: customer.session.routes, "the transfer to begin")

    before = len(customer.session.updates)
    customer.send(wire.route_refresh(4))
    assert kestrel.neighbor(customer)["advertised"] < count
    customer.bytes_per_second = None

    def sent_since() -> int:
        return len({prefix for update in customer.session.updates[before:]
                    for prefix in update.announced})
    wait_equal(sent_since, count)


def test_every_refresh_is_answered_in_full(transit: Transit) -> None:
    for _ in range(2):
        transit.customer.send(wire.route_refresh(4))
        heard: Counter[str] = Counter()

        def all_heard() -> bool:
            heard.update(transit.news()[0])
            return set(heard) == ALL
        wait_for(all_heard, "the table again")
        assert set(heard.values()) == {1}


def test_originated_prefixes_follow_their_file(transit: Transit) -> None:
    kestrel = transit.kestrel
    kestrel.settings["originate_file"] = "own"
    kestrel.host.write("own", "9.1.0.0/16\n9.2.0.0/16 1:1\n9.3.0.0/16 1:1 2:2")
    kestrel.reload()
    assert transit.news() == (["9.1.0.0/16", "9.2.0.0/16", "9.3.0.0/16"], [])

    kestrel.host.write("own", "9.3.0.0/16 2:2 1:1\n9.2.0.0/16 1:2\n9.4.0.0/16")
    kestrel.reload()
    assert transit.news() == (["9.2.0.0/16", "9.4.0.0/16"], ["9.1.0.0/16"])


@pytest.mark.parametrize("key, value", [("asn", 64499), ("id", "9.9.9.9")])
def test_a_new_identity_resets_every_session(transit: Transit, key: str, value: object) -> None:
    transit.kestrel.settings[key] = value
    transit.kestrel.reload()

    for speaker in (transit.provider, transit.customer):
        assert speaker.wait_notification() == (6, 6)


def test_lists_that_change_in_quick_succession_end_right(network: Network) -> None:
    count = 100_000
    transit = Transit(network, count)
    transit.provider_keys["allow_prefixes_file"] = "list"
    transit.kestrel.write_config()
    for step in (2, 3, 5, 7):
        allowed = {tables.prefix(index) for index in range(0, count, step)}
        transit.kestrel.host.write("list", "\n".join(allowed))
        transit.kestrel.ctl("reload")

    wait_equal(lambda: set(transit.customer.routes()), allowed)
    transit.assert_never_reset()


def test_an_emptied_originate_file_is_not_taken_in_silence(network: Network) -> None:
    kestrel = Kestrel(network, originate_file="own")
    kestrel.host.write("own", "11.0.0.0/24\n")
    kestrel.start()
    kestrel.host.write("own", "")
    assert "originate_file is empty now" in kestrel.ctl("reload")
    assert kestrel.ctl("reload") == "Reloaded.\n"
