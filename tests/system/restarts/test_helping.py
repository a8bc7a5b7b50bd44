"""A neighbor that restarts gracefully keeps its routes, for as long as that is safe."""

import time

import pytest

from harness import wire
from harness.border import INSIDE, OTHER, PREFIX, PREFIX6, end_table, withdrawn_from
from harness.firewall import dropping
from harness.graceful import RESTARTED, GracefulSpeaker, Restart, kernel_changes
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal, wait_for

ALL = {PREFIX, OTHER, PREFIX6}
MARKER = "203.0.113.0/24"


class Scene:
    """A customer that will restart, and two neighbors that watch its routes."""

    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network, 64500)
        self.kestrel.more_config = "[fib]\n"
        self.customer = GracefulSpeaker(network, 64501, self.kestrel, "customer")
        self.provider = GracefulSpeaker(network, 64502, self.kestrel, "provider")
        self.internal = GracefulSpeaker(network, 64500, self.kestrel, None)

    def start(self) -> None:
        start_with(self.kestrel, self.customer, self.provider, self.internal)
        self.customer.send_table(*ALL)
        end_table(self.provider)
        end_table(self.internal)
        self.wait_routes(ALL)
        for watcher in (self.provider, self.internal):
            wait_for(watcher.has_end_of_rib, "End-of-RIB")
        self.kestrel.wait_settled()

    def crash(self, stale: int = len(ALL)) -> None:
        self.customer.disconnect()
        wait_equal(lambda: self.kestrel.summary()["established"], 2)
        self.wait_stale(stale)

    def wait_stale(self, count: int) -> None:
        wait_equal(lambda: self.kestrel.neighbor(self.customer)["stale"], count)

    def wait_routes(self, prefixes: set[str]) -> None:
        wait_equal(lambda: set(self.provider.routes()), prefixes)
        wait_equal(lambda: set(self.internal.routes()), prefixes)
        wait_equal(lambda: kernel_prefixes(self.kestrel.host), prefixes)


@pytest.fixture
def scene(network: Network) -> Scene:
    return Scene(network)


def test_routes_that_return_equal_change_nothing(scene: Scene) -> None:
    scene.start()
    with kernel_changes(scene.kestrel.host) as changes:
        scene.crash()
        scene.customer.come_back(scene.kestrel)
        scene.customer.send_table(*ALL)
        scene.wait_stale(0)
        scene.kestrel.wait_settled()
        scene.customer.announce(MARKER)
        scene.wait_routes(ALL | {MARKER})
    assert [line.split()[0] for line in changes] == [MARKER]
    for watcher in (scene.provider, scene.internal):
        announced = [prefix for update in watcher.session.updates for prefix in update.announced]
        assert sorted(announced) == sorted(ALL | {MARKER}) and not withdrawn_from(watcher)


def test_each_end_of_rib_removes_what_its_family_has_left(scene: Scene) -> None:
    scene.start()
    scene.crash()
    scene.customer.come_back(scene.kestrel)
    scene.customer.announce(PREFIX)
    scene.customer.send(wire.update())
    scene.wait_routes({PREFIX, PREFIX6})
    end_table(scene.customer)
    scene.wait_routes({PREFIX})


def test_a_stale_route_loses_to_any_live_one(scene: Scene) -> None:
    scene.start()
    scene.provider.announce(PREFIX, path=[64502, 64999, 64998])
    scene.crash()
    wait_equal(lambda: gateway_to(scene.kestrel.host, INSIDE), scene.provider.address)
    scene.customer.come_back(scene.kestrel)
    scene.customer.send_table(*ALL)
    wait_equal(lambda: gateway_to(scene.kestrel.host, INSIDE), scene.customer.address)


def test_with_the_key_it_keeps_its_rank(scene: Scene) -> None:
    scene.customer.keys["graceful_restart"] = True
    scene.start()
    scene.crash()
    scene.provider.announce(PREFIX, MARKER, path=[64502, 64999, 64998])
    scene.internal.wait_route(MARKER)
    assert gateway_to(scene.kestrel.host, INSIDE) == scene.customer.address
    scene.customer.come_back(scene.kestrel)
    end_table(scene.customer)
    wait_equal(lambda: gateway_to(scene.kestrel.host, INSIDE), scene.provider.address)
    assert "a graceful restart" in scene.kestrel.ctl("history", PREFIX)


@pytest.mark.parametrize("returns", [False, True], ids=["absent", "without-end-of-rib"])
def test_by_default_stale_routes_keep_the_deadline(scene: Scene, returns: bool) -> None:
    hold_time = scene.customer.keys["hold_time"] = 6
    scene.start()
    crashed = time.monotonic()
    scene.crash()
    if returns:
        time.sleep(hold_time - 1)
        scene.customer.come_back(scene.kestrel)
        scene.customer.announce(PREFIX)
    wait_equal(lambda: set(scene.provider.routes()) - {PREFIX}, set())
    assert hold_time - 1 < time.monotonic() - crashed < hold_time + 5
    scene.wait_routes({PREFIX} if returns else set())


def test_with_the_key_they_stay_for_the_time_asked(scene: Scene) -> None:
    scene.customer.keys.update(graceful_restart=True, hold_time=3)
    scene.customer.restart = Restart(time=9)
    scene.start()
    crashed = time.monotonic()
    scene.crash()
    wait_for(lambda: withdrawn_from(scene.provider), "a withdrawal")
    assert time.monotonic() - crashed >= 9
    scene.wait_routes(set())


def test_with_the_key_off_they_go_at_once(scene: Scene) -> None:
    scene.kestrel.settings["graceful_restart"] = False
    scene.start()
    assert scene.customer.offered is None
    scene.customer.disconnect()
    scene.wait_routes(set())


@pytest.mark.parametrize(("restart", "kept"), [
    (None, set()), (Restart(families=()), set()), (Restart(time=0), set()),
    (Restart(families=(6,)), {PREFIX6})])
def test_only_what_was_asked_for_is_kept(scene: Scene, restart: Restart | None,
                                         kept: set[str]) -> None:
    scene.customer.restart = restart
    scene.start()
    scene.crash(stale=len(kept))
    scene.wait_routes(kept)


@pytest.mark.parametrize(("restart", "kept"), [
    (None, set()), (Restart(restarted=True), set()),
    (RESTARTED._replace(forwarding=(4,)), {PREFIX, OTHER})])
def test_routes_go_if_the_neighbor_has_not_gone_on_forwarding(
        scene: Scene, restart: Restart | None, kept: set[str]) -> None:
    scene.start()
    scene.crash()
    scene.customer.come_back(scene.kestrel, restart)
    scene.customer.announce(MARKER)
    scene.wait_routes(kept | {MARKER})


def test_routes_go_if_the_address_returns_as_another_as(scene: Scene) -> None:
    scene.customer.keys["asn"] = "external"
    scene.start()
    scene.crash()
    scene.customer.asn = 64777
    scene.customer.capabilities = scene.customer.capabilities.replace(wire.u32(64501),
                                                                      wire.u32(64777))
    scene.customer.come_back(scene.kestrel)
    scene.customer.announce(MARKER)
    scene.wait_routes({MARKER})


def test_a_second_restart_removes_what_the_first_left_stale(scene: Scene) -> None:
    scene.start()
    scene.crash()
    scene.customer.come_back(scene.kestrel)
    scene.customer.announce(PREFIX)
    scene.wait_stale(2)
    scene.crash(stale=1)
    scene.wait_routes({PREFIX})


def restart_twice(scene: Scene, *between: str, pause: float = 0, seconds: int = 900) -> None:
    """With the N bit of RFC 8538, and without an End-of-RIB in between."""
    scene.customer.restart = RESTARTED._replace(notifications=True, time=seconds)
    scene.start()
    scene.crash()
    scene.customer.come_back(scene.kestrel, scene.customer.restart)
    time.sleep(pause)
    scene.customer.announce(*between)
    scene.wait_routes(ALL | set(between))
    scene.customer.disconnect()
    wait_equal(lambda: scene.kestrel.neighbor(scene.customer)["graceful_restarts"], 2)


def test_with_the_n_bit_a_second_restart_removes_nothing(scene: Scene) -> None:
    restart_twice(scene, MARKER)
    scene.customer.come_back(scene.kestrel)
    scene.customer.send_table(PREFIX, PREFIX6, MARKER)
    scene.wait_routes({PREFIX, PREFIX6, MARKER})
    assert withdrawn_from(scene.provider) == [OTHER]


@pytest.mark.parametrize("has_key", [False, True], ids=["default", "key"])
def test_each_route_keeps_the_deadline_of_its_own_session(scene: Scene, has_key: bool) -> None:
    key, value = ("graceful_restart", True) if has_key else ("hold_time", 9)
    scene.customer.keys[key] = value
    began = time.monotonic()
    restart_twice(scene, PREFIX, MARKER, pause=6, seconds=11)
    again = time.monotonic()
    scene.wait_routes({PREFIX, MARKER})
    assert began + 11 < time.monotonic() < again - 6 + 9 + 5
    scene.wait_routes(set())


def test_stale_routes_of_many_sessions_do_not_add_up_beyond_the_limit(scene: Scene) -> None:
    scene.customer.keys["max_prefixes"] = len(ALL)
    restart_twice(scene, MARKER)
    scene.wait_routes({MARKER})


def test_a_new_open_replaces_a_session_that_never_closed(scene: Scene) -> None:
    scene.start()
    old = scene.customer.session
    scene.customer.dial(scene.kestrel).expect(wire.OPEN)  # a mere call ends nothing
    scene.kestrel.assert_never_reset(scene.customer)
    scene.customer.come_back(scene.kestrel)
    wait_for(old.ended.is_set, "the old session to end")
    scene.customer.send_table(PREFIX, PREFIX6)
    scene.wait_routes({PREFIX, PREFIX6})
    assert old.notification is None and withdrawn_from(scene.provider) == [OTHER]


@pytest.mark.parametrize(("has_n_bit", "notification", "kept"), [
    (True, [4, 0], ALL), (False, [4, 0], set()), (True, [6, 9, 4, 0], set()),
    (True, [6, 9], set()), (True, [6, 2], set()), (False, [6, 4], set())])
def test_a_notification_keeps_routes_only_with_the_n_bit_and_no_cease(
        scene: Scene, has_n_bit: bool, notification: list[int], kept: set[str]) -> None:
    scene.customer.restart = Restart(notifications=has_n_bit)
    scene.start()
    scene.customer.send(wire.message(wire.NOTIFICATION, bytes(notification)))
    wait_for(scene.customer.session.ended.is_set, "the session to end")
    scene.wait_stale(len(kept))
    scene.wait_routes(kept)


@pytest.mark.parametrize("change", ["disable", "reset", "key", "removal"])
def test_the_operator_can_end_the_help(scene: Scene, change: str) -> None:
    scene.start()
    scene.crash()
    if change == "key":
        scene.customer.keys["graceful_restart"] = False
    elif change == "removal":
        scene.kestrel.neighbors.remove(scene.customer.keys)
    else:
        scene.kestrel.ctl(change, scene.customer.address)
    scene.kestrel.reload()
    scene.wait_routes(set())


def test_a_lost_link_ends_the_help_for_good(scene: Scene) -> None:
    scene.start()
    scene.crash()
    scene.kestrel.host.ip("link set eth0 down")
    scene.wait_stale(0)
    scene.kestrel.host.ip("link set eth0 up")
    scene.kestrel.wait_settled()
    assert not scene.kestrel.routes() and not kernel_prefixes(scene.kestrel.host)


def test_an_unanswered_call_ends_the_help_and_a_refused_one_does_not(scene: Scene) -> None:
    scene.customer.keys["passive"] = False
    scene.start()
    scene.crash()
    time.sleep(3.5)  # two calls
    scene.wait_stale(len(ALL))
    with dropping(scene.customer.host, ""):
        scene.wait_routes(set())


@pytest.mark.parametrize("keys", [{"password": "secret"}, {"ttl_security": True}])
def test_a_protected_call_needs_no_answer(network: Network, keys: dict[str, object]) -> None:
    helper = Kestrel(network, 64500, graceful_restart=True)
    customer = Kestrel(network, 64501, graceful_restart=True, originate=[PREFIX])
    helper.add_neighbor(customer, "customer", **keys)
    customer.add_neighbor(helper, "provider", **keys)
    customer.start()
    helper.start()
    wait_equal(lambda: set(helper.routes()), {PREFIX})
    customer.kill()
    wait_equal(lambda: helper.neighbor(customer)["stale"], 1)
    time.sleep(5)  # two calls
    assert set(helper.routes()) == {PREFIX}


def test_a_silent_cut_is_no_restart_even_with_the_n_bit(scene: Scene) -> None:
    scene.customer.keys.update(graceful_restart=True, hold_time=6)
    scene.customer.restart = Restart(notifications=True)
    scene.start()
    with dropping(scene.customer.host, "", "output"):
        wait_equal(lambda: scene.kestrel.summary()["established"], 2)
        scene.wait_routes(set())


def test_a_route_servers_clients_keep_the_routes_of_one_that_restarts(network: Network) -> None:
    server = Kestrel(network, 64500)
    client, watcher = (GracefulSpeaker(network, asn, server, "route-server-client")
                       for asn in (64501, 64502))
    start_with(server, client, watcher)
    client.send_table(PREFIX, OTHER)
    watcher.wait_route(OTHER)
    client.disconnect()
    wait_equal(lambda: server.neighbor(client)["stale"], 2)
    client.come_back(server)
    client.send_table(PREFIX)
    watcher.wait_withdrawn(OTHER)
    server.wait_settled()
    client.announce(MARKER)
    watcher.wait_route(MARKER)
    assert withdrawn_from(watcher) == [OTHER]
    assert sum(PREFIX in update.announced for update in watcher.session.updates) == 1


def test_a_ranges_caller_that_never_returns_loses_its_routes(scene: Scene) -> None:
    del scene.customer.keys["address"], scene.customer.keys["passive"]
    scene.customer.keys["range"] = "10.0.0.0/24"
    scene.customer.restart = Restart(time=2)
    scene.start()
    scene.customer.disconnect()
    scene.wait_routes(set())
    assert scene.kestrel.neighbor(scene.customer)["graceful_restarts"] == 1


def test_stale_routes_do_not_count_towards_the_limit(scene: Scene) -> None:
    scene.customer.keys["max_prefixes"] = len(ALL)
    scene.start()
    scene.crash()
    scene.customer.come_back(scene.kestrel)
    scene.customer.announce(MARKER)
    scene.wait_routes(ALL | {MARKER})
    scene.customer.send_table(*ALL)
    assert scene.customer.wait_notification() == (6, 1)
    scene.wait_routes(set())


def test_plans_and_reloads_judge_stale_routes(scene: Scene) -> None:
    scene.start()
    scene.crash()
    assert scene.kestrel.ctl("plan") == "No session or route would change.\n"
    scene.kestrel.more_config += (f'[[policy.in]]\nif.prefix = "{OTHER}"\nthen = "reject"\n'
                                  "[[policy.in]]\nset_preference = 350\n")
    scene.customer.keys["import"] = "in"
    assert OTHER in scene.kestrel.ctl("plan", str(scene.kestrel.write_config()))
    scene.kestrel.reload()
    scene.wait_routes({PREFIX, PREFIX6})
    scene.customer.come_back(scene.kestrel)
    scene.customer.send_table(PREFIX6)
    scene.wait_routes({PREFIX6})


def test_the_operator_sees_what_is_stale(scene: Scene) -> None:
    scene.start()
    scene.crash()
    kestrel = scene.kestrel
    assert "restarting" in kestrel.ctl("show", "neighbors")
    assert kestrel.neighbor(scene.customer)["state"] == "restarting"
    assert kestrel.query("show", "neighbors")[0]["state"] == "restarting"
    assert set(kestrel.paths("received", scene.customer.address)) == ALL
    assert 'relationship="customer"} 3' in "".join(
        line for line in kestrel.ctl("show", "metrics").splitlines() if "stale_prefixes" in line)
    scene.customer.come_back(kestrel)
    scene.customer.announce(OTHER)
    scene.wait_stale(2)
    assert kestrel.neighbor(scene.customer)["state"] == "established"
    assert "stale" in kestrel.ctl("explain", PREFIX)
    assert "stale" not in kestrel.ctl("explain", OTHER)
    end_table(scene.customer)
    scene.wait_routes({OTHER})
    assert "a graceful restart" in kestrel.ctl("history", PREFIX)
