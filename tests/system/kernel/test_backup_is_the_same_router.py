"""A route's backup in the kernel survives the loss of the route's next hop.

Two sessions offer the same next hop, and a further route leads to another router. If both members
of the kernel's group go together, Linux deletes the group with all its routes.
"""

import socket

import pytest

from harness.add_path import SEND, PathSpeaker
from harness.border import INSIDE, PREFIX, end_table, via
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, known_race, symptom
from harness.network import Network
from harness.router import Router
from harness.speaker import Connection, Speaker, start_with
from harness.waiting import wait_equal, wait_for


class CabledSpeaker(Speaker):
    target = ""

    def dial(self, target: Router) -> Connection:
        with self.host.entered():
            return Connection(socket.create_connection((self.target, 179)), self.host)


def has_member(kestrel: Kestrel, gateway: str) -> bool:
    return gateway in kestrel.host.run("ip", "route", "show", PREFIX).split()


@pytest.mark.parametrize("loss", ["link", "session"])
def test_provider_with_a_session_for_each_family(network: Network, loss: str) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    twins = [CabledSpeaker(network, 64501) for _ in range(2)]
    cable = Cable(1, kestrel.host, twins[0].host)
    for twin, ours, its in zip(twins, (cable.near.ipv4, cable.near.ipv6),
                               (cable.far.ipv4, cable.far.ipv6)):
        twin.host, twin.target = twins[0].host, ours
        twin.attach(kestrel, "provider", address=its)
    other = Speaker(network, 64502).attach(kestrel, "provider")
    kestrel.start()
    for twin in twins:
        twin.connect(kestrel)
        twin.announce(PREFIX, path=(64501, 8), more=via(cable.far.ipv4))
        end_table(twin)
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2)
    other.connect(kestrel)
    other.announce(PREFIX, path=(64502, 7, 8))
    end_table(other)
    wait_for(lambda: has_member(kestrel, other.address), "a backup at the other provider")
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), cable.far.ipv4)

    if loss == "link":
        cable.far.set_up(False)
        wait_equal(lambda: gateway_to(kestrel.host, INSIDE), other.address)
    else:
        twins[0].disconnect()
        wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2)
        kestrel.wait_settled()
        wait_equal(lambda: gateway_to(kestrel.host, INSIDE), cable.far.ipv4)


@pytest.mark.parametrize("twins_are, other_is",
                         [("peer", "sibling"), ("route-server", "sibling"),
                          ("customer", "provider"), ("route-server", "provider")])
def test_no_backup_that_may_fail_with_the_session(network: Network, twins_are: str,
                                                  other_is: str) -> None:
    """The other could lose its own route at the same moment, and even have us as its backup."""
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n[[policy.last]]\nset_preference = 50\n"
    twins = [Speaker(network, 64501).attach(kestrel, twins_are) for _ in range(2)]
    other = Speaker(network, 64502).attach(kestrel, other_is, **{"import": "last"})
    start_with(kestrel, *twins, other)
    other.announce(PREFIX)
    for twin in twins:
        twin.announce(PREFIX, more=via("10.0.0.101"))
    for speaker in (*twins, other):
        end_table(speaker)
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 3)
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), "10.0.0.101")
    kestrel.wait_settled()
    wait_for(lambda: not has_member(kestrel, other.address), "a group without that neighbor")


def start_client(network: Network, reflector_count: int) -> Kestrel:
    """Each reflector sends it a nearer exit and a farther one."""
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip("route add 172.16.0.1 via 10.0.0.101 metric 10",
                    "route add 172.16.0.2 via 10.0.0.102 metric 20")
    reflectors = [PathSpeaker(network, 64500, kestrel, None, SEND) for _ in range(reflector_count)]
    kestrel.start()
    for reflector in reflectors:
        reflector.connect(kestrel)
        reflector.announce(f"{PREFIX}#1", path=(64501, 8), more=via("172.16.0.1"))
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), reflector_count)
    for reflector in reflectors:
        reflector.announce(f"{PREFIX}#2", path=(64502, 8), more=via("172.16.0.2"))
        end_table(reflector)
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2 * reflector_count)
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), "10.0.0.101")
    kestrel.wait_settled()
    return kestrel


@known_bug("bug 924, behind two reflectors")
def test_two_reflectors(network: Network) -> None:
    kestrel = start_client(network, 2)
    with symptom():
        assert has_member(kestrel, "10.0.0.102")


def test_two_reflectors_control(network: Network) -> None:
    kestrel = start_client(network, 1)
    wait_for(lambda: has_member(kestrel, "10.0.0.102"), "a backup at the far exit")


@known_race("bug 924, beside a link-local session")
def test_second_session_is_link_local(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    first, second = (Kestrel(network, asn, originate=[PREFIX]) for asn in (64501, 64502))
    second.more_config = "[[policy.longer]]\nprepend = 2\n"
    cable = Cable(1, kestrel.host, first.host)
    for router, other, role, end in ((kestrel, first, "provider", cable.far),
                                     (first, kestrel, "customer", cable.near)):
        for address in (end.ipv4, f"{end.link_local}%{end.name}"):
            router.add_neighbor(other, role, address=address)
    kestrel.add_neighbor(second, "provider")
    second.add_neighbor(kestrel, "customer", export="longer")
    for router in (kestrel, first, second):
        router.start()
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 3)
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), cable.far.ipv4)
    kestrel.wait_settled()
    with symptom():
        assert has_member(kestrel, second.address)
