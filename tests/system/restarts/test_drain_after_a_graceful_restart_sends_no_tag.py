"""Bug 883: just after a graceful restart, `drain` waits until it can tag our routes."""

from harness import wire
from harness.border import end_table
from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with

OURS, THEIRS = "192.0.2.0/24", "198.51.100.0/24"


def run(network: Network, is_slow: bool) -> None:
    kestrel = Kestrel(network, graceful_restart=True, originate=[OURS])
    kestrel.more_config = "[fib]\n"
    drained = GracefulSpeaker(network, 64501, kestrel, "provider")
    other = GracefulSpeaker(network, 64502, kestrel, "provider")
    start_with(kestrel, drained, other)
    for provider in (drained, other):
        provider.send_table(THEIRS)
    drained.wait_route(OURS)
    kestrel.stop()

    start_with(kestrel, drained, other)
    drained.send_table(THEIRS)
    other.announce(THEIRS)
    if not is_slow:
        end_table(other)
    kestrel.ctl("drain", drained.address)
    drained.wait_notification()
    tags = [route.value(wire.COMMUNITIES) for route in drained.session.routes.values()]
    assert tags == [wire.u32(0xffff0000)]


def test_drain_after_a_graceful_restart_sends_no_tag(network: Network) -> None:
    run(network, is_slow=True)


def test_drain_after_a_graceful_restart_sends_no_tag_control(network: Network) -> None:
    run(network, is_slow=False)
