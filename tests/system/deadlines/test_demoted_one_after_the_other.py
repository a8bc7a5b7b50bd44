"""A customer lowers its routes at two providers, one after the other. Their upstream keeps them.

    customer = left - right (peers) = upstream - observer
"""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.packets import forward_packets
from harness.probe import expired_packets, source
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, TARGET = "192.0.2.0/24", "192.0.2.1"
# The first example in docs/configuration.md, "Policy".
POLICY = '[[policy.from-customers]]\nif.community = "64500:80"\nset_preference = 80\n'
TAGS = {"backup": wire.u16(64500, 80), "shutdown": wire.u16(65535, 0)}
TURNS = 3


def harm(network: Network, tag: str, first: int, apart: float,
         round_trip: float) -> tuple[int, int]:
    left, right, upstream = routers = [Kestrel(network, asn) for asn in (64501, 64502, 64503)]
    left.add_neighbor(right, "peer")
    right.add_neighbor(left, "peer")
    links = []
    for provider in left, right:
        provider.add_neighbor(upstream, "provider")
        upstream.add_neighbor(provider, "customer")
        links.append(Speaker(network, 64505).attach(provider, "customer",
                                                    **{"import": "from-customers"}))
    if round_trip:
        for number, ends in enumerate([(left, right), (left, upstream), (right, upstream)]):
            LongLine(ends[0].host, ends[1].host, round_trip)
            for end in ends:
                end.host.ip(f"link set line name line{number}", "rule delete ipproto tcp table 7")
    observer = Speaker(network, 64506).attach(upstream, "customer")
    for router, speaker in zip(routers, (*links, observer)):
        router.more_config = POLICY + "[fib]\n" * (not round_trip)
        forward_packets(router.host)
        start_with(router, speaker)
    upstream.wait_established(left, right)
    left.wait_established(right)
    sender = source(network.host(), upstream.address, 4)

    def send_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            sender.sendto(b"", (TARGET, 9))
            time.sleep(0.002)

    withdrawals = circled = 0
    for _ in range(TURNS):
        for link in links:
            link.announce(PREFIX)
        wait_equal(observer.routes, {PREFIX: (64503, 64501, 64505)})
        time.sleep(6)  # so that no toss is due
        seen, expired = len(observer.session.updates), expired_packets(r.host for r in routers)
        links[first].announce(PREFIX, more={wire.COMMUNITIES: TAGS[tag]})
        send_for(apart)
        links[1 - first].announce(PREFIX, more={wire.COMMUNITIES: TAGS[tag]})
        send_for(3)
        assert PREFIX in observer.routes()
        withdrawals += sum(len(update.withdrawn) for update in observer.session.updates[seen:])
        circled += expired_packets(r.host for r in routers) - expired
    upstream.assert_never_reset(left, right, observer)
    print(f"{tag}, link {first} first, {apart} s apart, round trip {round_trip}: "
          f"{withdrawals} withdrawals and {circled} packets circled in {TURNS} turns")
    return withdrawals, circled


@pytest.mark.parametrize("tag", TAGS)
@pytest.mark.parametrize("first", [0, 1], ids=["left_first", "right_first"])
@pytest.mark.parametrize("apart, round_trip", [
    pytest.param(0.25, 0, id="near"), pytest.param(0.4, 0.06, id="distant"),
    pytest.param(2, 0.06, id="control")])
def test_one_after_the_other(network: Network, tag: str, first: int, apart: float,
                             round_trip: float) -> None:
    assert harm(network, tag, first, apart, round_trip) == (0, 0)
