"""Bug 868: with BFD, a quick graceful restart of FRR's bgpd loses its routes."""

import os
import signal
import time

import pytest

from harness.border import end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers import frr_suite
from harness.peers.frr import Frr
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"


def restart_bgpd(frr: Frr, seconds_away: float) -> None:
    bgpd = frr.host.processes[-1]
    os.killpg(bgpd.pid, signal.SIGKILL)
    bgpd.wait()
    (frr.host.folder / "bgpd.vty").unlink()
    time.sleep(seconds_away)
    frr_suite._start(frr.host, frr_suite.DEBIAN_FRR / "bgpd",
                     (frr.host.folder / "bgpd.conf").read_text())


@known_race("bug 868")
@pytest.mark.parametrize("keys", [{"bfd": True}, {}], ids=["asked for", "default"])
def test_we_keep_the_routes_of_frr(network: Network, keys: dict[str, bool]) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    frr = Frr(network, 64501, options=f"""bfd
        neighbor {kestrel.address} graceful-restart
        bgp graceful-restart preserve-fw-state
        network {PREFIX}""")
    kestrel.add_neighbor(frr, "customer", **keys)
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, provider)
    end_table(provider)
    frr.start(kestrel)
    wait_equal(lambda: kestrel.neighbor(frr)["bfd"], "up")
    time.sleep(4)
    provider.wait_route(PREFIX)
    before = withdrawn_from(provider)

    for seconds_away in (1.0, 1.1, 0.9, 1.2, 1.0):
        restart_bgpd(frr, seconds_away)
        time.sleep(5)
        with symptom():
            assert withdrawn_from(provider) == before
        wait_equal(lambda: [kestrel.neighbor(frr)[key] for key in ("state", "stale", "bfd")],
                   ["established", 0, "up"])
