"""The session's link is deleted and made anew under its name, while the daemon is paused for a
moment. The session must not stay tied to the old index."""

import os
import signal
import time

import pytest

from harness import wire
from harness.border import INSIDE6, PREFIX6
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for


def check(network: Network, anew: bool, what: str) -> None:
    kestrel, provider = Kestrel(network, 64500), Speaker(network, 64501)
    kestrel.more_config = "[fib]\n"
    cable = Cable(1, kestrel.host, provider.host)
    kestrel.host.ipv4, provider.address = cable.near.ipv4, cable.far.ipv4
    provider.attach(kestrel, "provider")
    kestrel.start()
    provider.connect(kestrel)
    values = provider.attributes()
    del values[wire.NEXT_HOP]
    values[wire.MP_REACH] = wire.mp_reach(6, wire.packed("::") + wire.packed("fe80::2"),
                                          wire.nlri([PREFIX6]))
    update = wire.update(b"".join(wire.attribute(*item) for item in values.items()))
    provider.send(update)
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE6), "fe80::2")

    kestrel.process.send_signal(signal.SIGSTOP)
    if anew:
        kestrel.host.ip("link delete cable1", "link add cable1 index 301 type veth peer name cable1"
                        f" index 401 netns /proc/{os.getpid()}/fd/{provider.host.descriptor}")
        cable.near.set_up(True)
        cable.far.set_up(True)
    kestrel.process.send_signal(signal.SIGCONT)
    time.sleep(1)

    def state() -> str:
        return str(kestrel.query("show", "neighbors")[0]["state"])
    if anew and provider.session.ended.wait(1):
        provider.connect(kestrel)
        provider.send(update)
    if what == "routes":
        network.callback(lambda: print(kestrel.ctl("explain", PREFIX6)))
        wait_equal(lambda: gateway_to(kestrel.host, INSIDE6), "fe80::2")
    else:
        wait_equal(state, "established")
        cable.far.set_up(False)
        wait_for(lambda: state() != "established", "the session to end with the carrier", 3)


@pytest.mark.parametrize("what", ["routes", "carrier"])
def test_link_made_anew(network: Network, what: str) -> None:
    check(network, True, what)


@pytest.mark.parametrize("what", ["routes", "carrier"])
def test_link_made_anew_control(network: Network, what: str) -> None:
    check(network, False, what)
