"""A provider's router with enough customers for its writer threads."""

import os

import pytest

from harness import tables, wire
from harness.control_groups import WITHOUT_A_QUOTA, in_a_control_group, in_a_version_1_group
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Command, Network
from harness.speaker import Speaker, start_with
from harness.threads import threads_named
from harness.waiting import wait_equal

SIZE = 3000  # each in an UPDATE of its own, so that they fill a socket


def tagging(kestrel: Kestrel, tag: int) -> str:
    kestrel.more_config += f'[[policy.tag{tag}]]\nadd_communities = "7:{tag}"\n'
    return f"tag{tag}"


def test_each_customer_gets_its_own_tag_beside_a_stalled_one_and_through_an_upgrade(
        network: Network) -> None:
    kestrel = Kestrel(network, hold_time=90)
    crowd = Crowd(network, kestrel)
    first, second = (Speaker(network, asn).attach(kestrel, "provider") for asn in (65001, 65002))
    readers = []
    for tag in range(72):  # more than one bank
        if tag % 23 == 0:
            readers.append(Speaker(network, 64600 + tag))
            readers[-1].attach(kestrel, "customer", export=tagging(kestrel, tag))
        else:
            crowd.add("customer", export=tagging(kestrel, tag))
    stalled = readers[1]
    stalled.receive_buffer = 4096
    start_with(kestrel, first, second, *readers, wrapper=WITHOUT_A_QUOTA)
    crowd.connect(range(len(crowd.members)))
    wait_equal(lambda: {one["state"] for one in kestrel.query("show", "neighbors")},
               {"established"})

    def expect(reader: Speaker, sender: Speaker, version: int) -> None:
        wait_equal(reader.routes, {
            tables.prefix(index): (kestrel.asn, sender.asn, 100_000 + index, version)
            for index in range(SIZE)})
        assert {route.value(wire.COMMUNITIES) for route in reader.session.routes.values()} == {
            wire.u16(7, reader.asn - 64600)}

    def expect_at_the_others(sender: Speaker, version: int) -> None:
        for reader in readers:
            if reader is not stalled:
                expect(reader, sender, version)

    stalled.reading.clear()
    first.send(tables.announcements(first, range(SIZE), per_set=1))
    expect_at_the_others(first, 1)
    assert threads_named(kestrel.process.pid, "writer") or len(os.sched_getaffinity(0)) == 1
    assert kestrel.query("upgrade")[0]["upgraded"]
    second.send(tables.announcements(second, range(SIZE), per_set=1, version=2))
    first.disconnect()
    expect_at_the_others(second, 2)
    stalled.reading.set()
    expect(stalled, second, 2)
    kestrel.assert_never_reset(*readers)


def writers_after_a_table(network: Network, customers: int, wrapper: Command) -> int:
    kestrel = Kestrel(network, hold_time=90)
    crowd = Crowd(network, kestrel)
    for _ in range(customers):
        crowd.add("customer")
    provider = Speaker(network, 65001).attach(kestrel, "provider")
    start_with(kestrel, provider, wrapper=wrapper)
    crowd.connect(range(customers))
    wait_equal(lambda: {one["state"] for one in kestrel.query("show", "neighbors")},
               {"established"})
    provider.send(tables.announcements(provider, range(SIZE), per_set=1))
    wait_equal(lambda: sum(one["advertised"] for one in kestrel.query("show", "neighbors")),
               customers * SIZE)
    return len(threads_named(kestrel.process.pid, "writer"))


def test_a_router_with_few_neighbors_starts_no_writer(network: Network) -> None:
    assert writers_after_a_table(network, 20, WITHOUT_A_QUOTA) == 0


QUOTAS = {"version-2": in_a_control_group("150000 100000", "cpu.max"),
          "version-1": in_a_version_1_group("cpu", cfs_quota_us=50_000, cfs_period_us=100_000)}


@pytest.mark.parametrize("kind", QUOTAS)
def test_a_quota_of_less_than_two_processors_allows_no_writer(network: Network, kind: str) -> None:
    assert writers_after_a_table(network, 40, QUOTAS[kind]) == 0
