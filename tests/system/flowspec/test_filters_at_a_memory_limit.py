"""Rules count against the neighbor that sent them."""

import contextlib

import pytest

from harness import flowspec as flow
from harness import tables, wire
from harness.flowspec import FlowSpeaker, states, towards
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


@pytest.mark.memory
def test_a_neighbor_whose_rules_swell_is_the_one_that_is_closed(network: Network) -> None:
    kestrel = Kestrel(network)
    greedy = FlowSpeaker(network, 64501).attach(kestrel, "peer")
    greedy.capabilities += wire.capability(wire.EXTENDED_MESSAGE)
    healthy = Speaker(network, 64502).attach(kestrel, "peer")
    start_with(kestrel, greedy, healthy)
    hosts = [f"11.0.{at // 256}.{at % 256}/32" for at in range(1000)]
    greedy.filter_all(hosts)
    wait_equal(lambda: len(states(kestrel)), len(hosts))
    kestrel.leave_memory(4 << 20, before_margin=True)

    bulky = {wire.COMMUNITIES: wire.u32(*range(1, 15_000))}
    for at, host in enumerate(hosts):
        if greedy.session.ended.is_set():
            break
        with contextlib.suppress(OSError):
            greedy.send(greedy.offer(flow.framed(towards(host)), more=bulky))
        healthy.announce(tables.prefix(at), path=[healthy.asn, *range(1000 + at, 1200 + at)])
        wait_equal(lambda: kestrel.neighbor(healthy)["received"], at + 1)
    wait_equal(lambda: states(kestrel), {})
    assert "memory" in kestrel.neighbor(greedy)["last_error"]
    kestrel.assert_never_reset(healthy)
