"""A drained customer's route yields at once to one that may go as far, and only later to others.

    provider - far - near - customer      (one AS, or `near` alone)
                |
               peer                       (which also offers the prefix)
"""

import subprocess
import time

import pytest

from harness import wire
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, known_race, symptom
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"
GRACEFUL_SHUTDOWN = wire.u16(65535, 0)


class Carrier:
    def __init__(self, network: Network, routers: int, has_fib: bool) -> None:
        self.routers = [Kestrel(network) for _ in range(routers)]
        self.near, self.far = self.routers[0], self.routers[-1]
        if routers == 2:
            self.near.add_neighbor(self.far, None)
            self.far.add_neighbor(self.near, None)
        for router in self.routers:
            router.more_config = "[fib]\n" * has_fib + "[[policy.spare]]\nset_preference = 150\n"
        self.customer = Speaker(network, 64505).attach(self.near, "customer")
        self.provider = Speaker(network, 64501).attach(self.far, "provider")
        self.peer = Speaker(network, 64502).attach(self.far, "peer")
        self.links = [(self.customer, self.near), (self.provider, self.far), (self.peer, self.far)]

    def start(self) -> None:
        for router in self.routers:
            router.start()
        for speaker, router in self.links:
            speaker.connect(router)
            end_table(speaker)
        self.customer.announce(PREFIX)
        self.provider.wait_route(PREFIX)

    def drain(self, *options: str) -> subprocess.Popen[bytes]:
        return self.near.host.start([KESTRELCTL, "--socket", self.near.socket, "drain", *options,
                                     self.customer.address])

    def told_to_provider(self) -> list[str]:
        told = []
        for update in list(self.provider.session.updates):
            if PREFIX in update.withdrawn:
                told.append("withdrawn")
            elif PREFIX in update.announced:
                is_tagged = update.announced[PREFIX].value(wire.COMMUNITIES) == GRACEFUL_SHUTDOWN
                told.append("tagged" if is_tagged else "plain")
        return told


@pytest.mark.parametrize("has_fib", [False, True])
@pytest.mark.parametrize("routers", [1, 2])
def test_the_provider_sees_the_tag_before_the_withdrawal(network: Network, routers: int,
                                                         has_fib: bool) -> None:
    carrier = Carrier(network, routers, has_fib)
    carrier.start()
    carrier.peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: carrier.far.neighbor(carrier.peer)["accepted"], 1)

    drain = carrier.drain("--keep", "--wait", "600")
    wait_equal(carrier.told_to_provider, ["plain", "tagged"])
    assert "waits for a drain's next step" in carrier.far.ctl("explain", PREFIX)
    drain.kill()  # which ends the steps

    wait_equal(carrier.told_to_provider, ["plain", "tagged", "withdrawn"])
    for router in carrier.routers:
        wait_equal(router.routes, {PREFIX: (64502, 64505)})


@pytest.mark.parametrize("has_fib", [False, True])
@pytest.mark.parametrize("routers, place", [(1, 0), (2, 0), (2, 1)])
def test_a_second_link_takes_over_at_once(network: Network, routers: int, place: int,
                                          has_fib: bool) -> None:
    carrier = Carrier(network, routers, has_fib)
    router = carrier.routers[place]
    spare = Speaker(network, 64505).attach(router, "customer", **{"import": "spare"})
    carrier.links.append((spare, router))
    carrier.start()
    spare.announce(PREFIX, path=[64505, 64505])
    wait_equal(lambda: router.neighbor(spare)["accepted"], 1)

    carrier.drain("--wait", "600")

    wait_equal(carrier.provider.routes, {PREFIX: (64500, 64505, 64505)})
    assert carrier.told_to_provider() == ["plain", "plain"]


def test_a_drain_that_was_called_off_does_not_end_the_next(network: Network) -> None:
    carrier = Carrier(network, 1, False)
    carrier.start()
    first = carrier.drain("--wait", "2")
    wait_equal(lambda: carrier.near.neighbor(carrier.customer)["draining"], True)
    carrier.near.ctl("enable", carrier.customer.address)
    carrier.near.ctl("drain", "--keep", "--wait", "0", carrier.customer.address)

    assert first.wait() == 1
    carrier.near.assert_never_reset(carrier.customer)


def test_a_second_drain_does_not_cut_the_first_ones_steps_short(network: Network) -> None:
    carrier = Carrier(network, 1, False)
    carrier.start()
    first = carrier.drain("--keep", "--wait", "600")
    wait_equal(carrier.told_to_provider, ["plain", "tagged"])

    second = carrier.drain("--wait", "0")
    with pytest.raises(subprocess.TimeoutExpired):
        second.wait(1)
    assert carrier.told_to_provider() == ["plain", "tagged"]

    first.kill()
    assert second.wait() == 0
    carrier.provider.wait_withdrawn(PREFIX)


def test_the_tag_comes_first_on_one_of_two_reflectors(network: Network) -> None:
    carrier = Carrier(network, 2, False)
    near, far, twin = carrier.near, carrier.far, Kestrel(network)
    far.neighbors[0]["reflector_client"] = True
    twin.add_neighbor(near, None, reflector_client=True)
    for one, other in (near, twin), (far, twin), (twin, far):
        one.add_neighbor(other, None)
    carrier.routers.append(twin)
    carrier.start()
    carrier.peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: far.neighbor(carrier.peer)["accepted"], 1)

    for _ in range(4):  # it is a race
        wait_equal(lambda: far.neighbor(twin)["accepted"], 1)
        carrier.provider.wait_route(PREFIX)
        start = len(carrier.told_to_provider())
        near.ctl("drain", "--keep", "--wait", "1", carrier.customer.address)
        carrier.provider.wait_withdrawn(PREFIX)
        assert carrier.told_to_provider()[start:] == ["tagged", "withdrawn"]
        near.ctl("enable", carrier.customer.address)
        wait_equal(twin.routes, {PREFIX: (64505,)})


def carrier_with_a_peers_route(network: Network) -> Carrier:
    carrier = Carrier(network, 2, False)
    carrier.start()
    carrier.peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: carrier.far.neighbor(carrier.peer)["accepted"], 1)
    return carrier


def test_the_tag_comes_first_when_one_of_our_routers_stops(network: Network) -> None:
    carrier = carrier_with_a_peers_route(network)
    carrier.near.stop()
    carrier.provider.wait_withdrawn(PREFIX)
    assert carrier.told_to_provider() == ["plain", "tagged", "withdrawn"]


def test_the_tag_comes_first_when_the_customer_sends_it(network: Network) -> None:
    carrier = carrier_with_a_peers_route(network)
    carrier.customer.announce(PREFIX, more={wire.COMMUNITIES: GRACEFUL_SHUTDOWN})
    carrier.provider.wait_withdrawn(PREFIX)
    assert carrier.told_to_provider() == ["plain", "tagged", "withdrawn"]


@pytest.mark.parametrize("cause", [
    "near drains far", "far drains near",
    pytest.param("stop", marks=known_race("bug 158, at a stop")),
    pytest.param("customer", marks=known_race("bug 158, if the customer sends the tag"))])
def test_the_provider_has_a_second_to_act_on_the_tag(network: Network, cause: str) -> None:
    carrier = carrier_with_a_peers_route(network)
    if cause == "stop":
        carrier.near.process.terminate()
    elif cause == "customer":
        carrier.customer.announce(PREFIX, more={wire.COMMUNITIES: GRACEFUL_SHUTDOWN})
    else:
        one, other = carrier.routers if cause == "near drains far" else carrier.routers[::-1]
        one.host.start([KESTRELCTL, "--socket", one.socket, "drain", "--wait", "600",
                        other.address])
    wait_equal(lambda: "tagged" in carrier.told_to_provider(), True)
    time.sleep(1)
    with symptom():
        assert carrier.told_to_provider() == ["plain", "tagged"]


@known_bug("bug 158, beside a second link that loses to a peer")
def test_the_tag_comes_first_beside_a_second_link_that_loses(network: Network) -> None:
    carrier = Carrier(network, 2, False)
    spare = Speaker(network, 64505).attach(carrier.near, "customer", **{"import": "spare"})
    carrier.links.append((spare, carrier.near))
    carrier.start()
    spare.announce(PREFIX, path=[64505, 64505])
    carrier.peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: carrier.near.neighbor(spare)["accepted"], 1)
    wait_equal(lambda: carrier.far.neighbor(carrier.peer)["accepted"], 1)

    assert carrier.drain("--wait", "1").wait() == 0
    carrier.provider.wait_withdrawn(PREFIX)
    with symptom():
        assert carrier.told_to_provider() == ["plain", "tagged", "withdrawn"]


@pytest.mark.parametrize("community", ["65535:65281", "65535:666"], ids=["no_export", "blackhole"])
@pytest.mark.parametrize("routers, place", [(1, 0), (2, 0), (2, 1)])
def test_an_own_prefix_takes_over_at_once(network: Network, routers: int, place: int,
                                          community: str) -> None:
    carrier = Carrier(network, routers, False)
    carrier.start()
    carrier.drain("--wait", "600")
    wait_equal(carrier.told_to_provider, ["plain", "tagged"])

    carrier.routers[place].ctl("announce", PREFIX, community)

    for router in carrier.routers:
        wait_equal(router.routes, {PREFIX: ()})
