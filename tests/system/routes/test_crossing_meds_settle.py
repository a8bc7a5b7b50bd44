"""One provider's MEDs at two BIRD borders settle behind a Kestrel reflector (bug 645).

The provider sends MED 20 to `near` and MED 10 to `far`. There is no other route, and no fault.
The reflector prefers `near` on its identifier, and is a few milliseconds away from it.
The two routes cross on the wire, unless there is a gap between them.
"""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.router import Router
from harness.speaker import Speaker

PREFIXES = [f"20.0.{index}.0/24" for index in range(20)]


def start_border(border: Router, reflector: Kestrel, provider: Speaker) -> None:
    options = f"direct; deterministic med on; {QUICK_RETRIES}"
    channel = "import all; export all; next hop self;"
    start_bird(border.host, bird_config(border.host, bird_session(
        border.asn, reflector.address, reflector.asn, options, ipv4=channel) + bird_session(
        border.asn, provider.address, provider.asn, options), log="{ warning, error }"))
    reflector.wait_established(border)
    provider.connect(border)


@pytest.mark.parametrize("gap", [0, 2], ids=["trigger", "control"])
@pytest.mark.parametrize("round_trip", [0.02, 0.08])
def test_the_routes_settle(network: Network, round_trip: float, gap: float) -> None:
    near, far, reflector = Router(network, 64500), Router(network, 64500), Kestrel(network)
    if round_trip:
        LongLine(near.host, reflector.host, round_trip, only_tcp=True)
    links = [Speaker(network, 64501) for _ in range(2)]
    for border in (near, far):
        reflector.add_neighbor(border, None, reflector_client=True)
    reflector.start()
    for border, link in zip((near, far), links):
        start_border(border, reflector, link)
    time.sleep(6)
    for link, med in zip(links, (20, 10)):
        link.announce(*PREFIXES, more={wire.MED: wire.u32(med)})
        time.sleep(gap)

    counts = []
    for _ in range(13):
        time.sleep(5)
        counts.append(reflector.neighbor(near)["updates_received"])
        if counts[-3:] == [counts[-1]] * 3:
            break
    print("UPDATEs from near, every 5 s:", counts)
    assert reflector.routes().keys() == set(PREFIXES)
    assert counts[-1] == counts[-2], counts
