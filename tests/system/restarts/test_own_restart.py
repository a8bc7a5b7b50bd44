"""With graceful_restart = true, neighbors and the kernel keep our routes while we restart."""

import time

import pytest

from harness import wire
from harness.border import INSIDE, OTHER, PREFIX, PREFIX6, end_table
from harness.graceful import BOTH, RESTARTED, GracefulSpeaker, Restart, kernel_changes
from harness.kernel import gateway_to, kernel_nexthops, kernel_prefixes, kernel_routes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.scripted_cache import ScriptedCache
from harness.speaker import start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal, wait_for

OWN = "203.0.113.0/24"
ALL = {PREFIX, OTHER, PREFIX6, OWN}
ORDINARY = Restart(notifications=True, time=120)
AFTER_A_RESET = ORDINARY._replace(forwarding=BOTH)
AFTER_A_RESTART = ORDINARY._replace(restarted=True, forwarding=BOTH)


class Scene:
    """Two providers, of which the first wins ties, and a customer."""

    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network, 64500, graceful_restart=True, originate=[OWN])
        self.kestrel.more_config = "[fib]\n"
        self.host = self.kestrel.host
        self.first = GracefulSpeaker(network, 64501, self.kestrel, "provider")
        self.second = GracefulSpeaker(network, 64502, self.kestrel, "provider")
        self.customer = GracefulSpeaker(network, 64503, self.kestrel, "customer")

    def start(self) -> None:
        start_with(self.kestrel, self.first, self.second, self.customer)
        self.send_tables()
        self.kestrel.wait_settled()

    def send_tables(self) -> None:
        self.second.send_table(PREFIX)
        self.first.send_table(PREFIX, OTHER, PREFIX6)
        end_table(self.customer)
        wait_equal(lambda: set(self.customer.routes()), ALL)

    def expect_table(self, prefixes: set[str]) -> None:
        """The customer gets just these before the first End-of-RIB."""
        wait_for(self.customer.has_end_of_rib, "End-of-RIB", patience=25)
        updates = self.customer.session.updates
        assert {prefix for update in updates[:updates.index(wire.Update())]
                for prefix in update.announced} == prefixes

    def object_ids(self) -> set[int]:
        return {each["id"] for each in kernel_nexthops(self.host)
                if each.get("dev") != "lo" and "blackhole" not in each}


@pytest.fixture
def scene(network: Network) -> Scene:
    return Scene(network)


@pytest.fixture
def crashed(scene: Scene) -> Scene:
    scene.start()
    scene.kestrel.kill()
    return scene


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_the_kernels_routes_are_replaced_in_place(scene: Scene, ending: str) -> None:
    scene.start()
    objects = scene.object_ids()
    with kernel_changes(scene.host) as changes:
        getattr(scene.kestrel, ending)()
        wait_for(scene.customer.session.ended.is_set, "the session to end")
        assert scene.customer.session.notification is None
        assert sum(len(update.announced) for update in scene.customer.session.updates) == len(ALL)
        scene.start()
    routes = [line for line in changes if not line.startswith(("id ", "Deleted id "))]
    assert sorted(line.split()[0] for line in routes) == sorted(ALL - {OWN})
    assert gateway_to(scene.host, INSIDE) == scene.first.address
    assert len(scene.object_ids() - objects) == len(scene.object_ids()) == len(objects)


def test_routes_that_forward_correctly_are_announced_before_they_are_written(
        crashed: Scene) -> None:
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    with frozen_thread(crashed.kestrel.process.pid, "kernel"):
        crashed.first.send_table(PREFIX, PREFIX6)
        crashed.second.send_table(OTHER)
        end_table(crashed.customer)
        wait_equal(lambda: set(crashed.customer.routes()), ALL - {OTHER})
        assert crashed.kestrel.summary()["kernel_behind"] == 1
    crashed.expect_table(ALL)
    assert gateway_to(crashed.host, OTHER.replace("0/24", "1")) == crashed.second.address


def test_what_nobody_confirms_is_never_listed_and_goes(crashed: Scene) -> None:
    crashed.kestrel.settings["originate"] = []
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    assert not crashed.kestrel.routes() and kernel_prefixes(crashed.host) == ALL
    assert crashed.kestrel.summary()["kernel_leftovers"] == len(ALL)
    crashed.second.announce(PREFIX)
    for speaker in (crashed.first, crashed.second, crashed.customer):
        end_table(speaker)
    crashed.expect_table({PREFIX})
    crashed.kestrel.wait_settled()
    assert kernel_prefixes(crashed.host) == {PREFIX}
    assert gateway_to(crashed.host, INSIDE) == crashed.second.address


@pytest.mark.parametrize("has_fib", [True, False])
def test_nothing_leaves_until_a_late_neighbor_has_sent_its_table(scene: Scene,
                                                                 has_fib: bool) -> None:
    scene.kestrel.more_config *= has_fib
    scene.start()
    scene.kestrel.kill()
    with kernel_changes(scene.host) as changes:
        start_with(scene.kestrel, scene.second, scene.customer)
        scene.second.send_table(PREFIX)
        end_table(scene.customer)
        time.sleep(4.5)  # an ordinary start waits 4 s for a session
        scene.first.connect(scene.kestrel)
        time.sleep(2.5)  # and takes a pause of 2 s for an End-of-RIB
    assert not scene.customer.session.updates and not changes
    assert scene.kestrel.summary()["recovering"]
    assert "has restarted" in scene.kestrel.ctl("explain", PREFIX)
    scene.first.send_table(PREFIX, OTHER, PREFIX6)
    scene.expect_table(ALL)


@pytest.mark.parametrize("closes", [True, False], ids=["closes", "withdraws"])
def test_a_confirmed_route_follows_the_table_while_a_neighbor_is_awaited(crashed: Scene,
                                                                         closes: bool) -> None:
    crashed.first.restart = None
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.first.send_table(PREFIX)
    crashed.second.send_table(PREFIX)
    wait_equal(lambda: len(crashed.kestrel.query("show", "route", PREFIX)), 2)
    if closes:
        crashed.first.disconnect()
    else:
        crashed.first.withdraw(PREFIX)
    wait_equal(lambda: gateway_to(crashed.host, INSIDE), crashed.second.address)
    assert crashed.kestrel.summary()["recovering"]


def test_a_neighbor_that_restarts_too_is_not_awaited_but_keeps_its_kernel_routes(
        crashed: Scene) -> None:
    crashed.first.restart = RESTARTED
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.second.send_table(PREFIX)
    end_table(crashed.customer)
    crashed.expect_table({PREFIX, OWN})
    assert kernel_prefixes(crashed.host) == ALL
    crashed.first.send_table(OTHER)
    wait_equal(lambda: kernel_prefixes(crashed.host), ALL - {PREFIX6})


def test_a_neighbor_without_the_capability_is_not_awaited(crashed: Scene) -> None:
    crashed.customer.restart = None
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.first.send_table(PREFIX)
    end_table(crashed.second)
    crashed.expect_table({PREFIX, OWN})


def test_rpki_records_are_awaited_for_export_rules(network: Network, crashed: Scene) -> None:
    cache = ScriptedCache(network)
    crashed.customer.keys["export"] = "valid"
    crashed.kestrel.more_config += ("[policy]\nvalid = {unless.rpki = 'valid', then = 'reject'}\n"
                                    f"[rpki]\ncaches = ['{cache.endpoint}']")
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.first.send_table(PREFIX, OTHER)
    end_table(crashed.second)
    end_table(crashed.customer)
    time.sleep(1)  # in which it would have sent its End-of-RIB
    cache.answer(cache.next_query(), [(PREFIX, 24, 64501)])
    crashed.expect_table({PREFIX})


@pytest.mark.parametrize("condition", ["unless.rpki = 'valid'", "if.rpki = 'invalid'"])
def test_install_rules_change_no_kernel_route_until_the_rpki_records_have_come(
        network: Network, scene: Scene, condition: str) -> None:
    cache = ScriptedCache(network)
    scene.kestrel.more_config += (f"install = [{{{condition}, then = 'reject'}}]\n"
                                  f"[rpki]\ncaches = ['{cache.endpoint}']")

    def start() -> set[str]:
        start_with(scene.kestrel, scene.first, scene.second, scene.customer)
        scene.first.send_table(PREFIX, OTHER)
        end_table(scene.second)
        end_table(scene.customer)
        wait_equal(lambda: scene.kestrel.neighbor(scene.first)["received"], 2)
        time.sleep(0.5)  # in which it would have changed the kernel
        without_records = kernel_prefixes(scene.host) - {OWN}
        cache.answer(cache.next_query(), [(PREFIX, 24, 64501), (OTHER, 24, 64999)])
        scene.kestrel.wait_settled()
        wait_equal(lambda: kernel_prefixes(scene.host) - {OWN}, {PREFIX})
        return without_records
    start()
    scene.kestrel.kill()
    assert start() == {PREFIX}


def test_a_family_that_was_not_negotiated_is_not_awaited(crashed: Scene) -> None:
    crashed.second.capabilities = crashed.second.capabilities.replace(
        wire.capability(wire.MULTIPROTOCOL, wire.u16(wire.AFI[6], 1)), b"")
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.first.send_table(PREFIX)
    crashed.second.send(wire.update())
    end_table(crashed.customer)
    crashed.expect_table({PREFIX, OWN})


def test_the_bits_say_whether_we_have_restarted_and_gone_on_forwarding(scene: Scene) -> None:
    scene.start()
    assert scene.customer.offered == ORDINARY
    scene.kestrel.kill()
    scene.start()
    assert scene.customer.offered == AFTER_A_RESTART
    scene.customer.disconnect()
    wait_equal(lambda: scene.kestrel.summary()["established"], 2)
    scene.customer.connect(scene.kestrel)
    assert scene.customer.offered == AFTER_A_RESET


@pytest.mark.parametrize("has_n_bit", [True, False])
def test_a_cease_of_ours_takes_our_routes_along(scene: Scene, has_n_bit: bool) -> None:
    scene.customer.restart = Restart(notifications=has_n_bit)
    scene.start()
    scene.kestrel.ctl("disable", scene.customer.address)
    assert scene.customer.wait_notification() == ((6, 9) if has_n_bit else (6, 2))
    assert scene.customer.session.notification_data == (bytes([6, 2]) if has_n_bit else b"")


def test_a_stop_still_drains_a_neighbor_that_will_not_keep_our_routes(scene: Scene) -> None:
    scene.customer.keys["graceful_restart"] = False
    scene.start()
    scene.kestrel.stop()
    assert scene.customer.wait_notification() == (6, 2)
    assert wire.COMMUNITIES in scene.customer.session.routes[OWN].attributes
    assert wire.COMMUNITIES not in scene.first.session.routes[OWN].attributes


def test_clean_kernel_removes_the_routes_but_not_as_the_service_runs_it(crashed: Scene) -> None:
    command = (KESTRELD, "--config", crashed.kestrel.write_config(), "--clean-kernel")
    crashed.host.run(*command, "--unless-graceful")
    assert kernel_prefixes(crashed.host) == ALL
    crashed.host.run(*command)
    assert not kernel_prefixes(crashed.host)
    crashed.kestrel.settings["graceful_restart"] = False
    crashed.start()
    crashed.kestrel.kill()
    crashed.host.run(*command, "--unless-graceful")
    assert not kernel_prefixes(crashed.host) and not kernel_nexthops(crashed.host)


def test_a_new_metric_makes_it_an_ordinary_start(crashed: Scene) -> None:
    crashed.kestrel.more_config += "metric = 40\n"
    crashed.start()
    assert crashed.customer.offered == ORDINARY
    assert len(kernel_routes(crashed.host)) == len(ALL)


@pytest.mark.parametrize("fib", ["[fib]\ntable = 77", "[fib]\nprotocol = 178", ""])
def test_a_stop_leaves_no_routes_where_the_next_start_will_not_look(scene: Scene, fib: str) -> None:
    scene.start()
    scene.kestrel.more_config = fib
    scene.kestrel.write_config()
    scene.kestrel.stop()
    assert not kernel_prefixes(scene.host)


@pytest.mark.parametrize("fib", ["[fib]\ntable = 77", "[fib]\nprotocol = 178", ""])
def test_a_start_removes_the_routes_from_before_an_edit_of_fib(crashed: Scene, fib: str) -> None:
    crashed.kestrel.more_config = fib
    del crashed.kestrel.settings["graceful_restart"], crashed.kestrel.settings["originate"]
    crashed.kestrel.start()
    assert not kernel_prefixes(crashed.host) and not kernel_nexthops(crashed.host)


def test_a_start_leaves_the_routes_of_another_daemon_that_is_restarting(crashed: Scene) -> None:
    crashed.kestrel.more_config = "[fib]\ntable = 77"
    crashed.kestrel.socket = crashed.host.folder / "other.sock"
    crashed.kestrel.settings["control"] = str(crashed.kestrel.socket)
    crashed.kestrel.start()
    assert kernel_prefixes(crashed.host) == ALL


def test_a_route_that_is_deleted_meanwhile_is_written_again(crashed: Scene) -> None:
    start_with(crashed.kestrel, crashed.first, crashed.second, crashed.customer)
    crashed.host.ip(f"route del {PREFIX}")
    crashed.send_tables()
    crashed.kestrel.wait_settled()
    assert kernel_prefixes(crashed.host) == ALL


def test_the_rules_and_routes_for_a_removed_range_go(scene: Scene) -> None:
    scene.host.ip(f"route add 192.0.0.0/16 via {scene.customer.address}")
    scene.kestrel.neighbors.append({"range": "192.0.2.0/28", "asn": 64504,
                                    "relationship": "customer"})
    rules = scene.host.run("ip", "rule")
    scene.start()
    assert scene.host.run("ip", "rule") != rules and kernel_prefixes(scene.host) > ALL
    scene.kestrel.kill()
    scene.kestrel.neighbors.pop()
    scene.start()
    assert scene.host.run("ip", "rule") == rules and kernel_prefixes(scene.host) == ALL


def test_only_asking_for_help_or_ceasing_to_resets_a_session(scene: Scene) -> None:
    del scene.kestrel.settings["graceful_restart"]
    scene.start()
    scene.first.keys["graceful_restart"] = True
    scene.second.keys["graceful_restart"] = False
    plan = scene.kestrel.ctl("plan", str(scene.kestrel.write_config()))
    assert plan.count("changed: graceful_restart") == 1
    scene.kestrel.reload()
    assert scene.first.wait_notification() == (6, 6)
    scene.kestrel.assert_never_reset(scene.second)
