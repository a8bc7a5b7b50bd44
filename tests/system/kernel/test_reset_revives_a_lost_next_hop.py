"""A next hop that the IGP has lost stays dead when the reflector's session is reset."""

import time

from harness import wire
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, ADDRESS, EXIT = "20.0.0.0/24", "20.0.0.1", "172.16.0.9"


def check(network: Network, resets: bool, restarts: bool = False) -> Kestrel:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip("route add default via 10.0.0.254", f"route add {EXIT} via 10.0.0.9")
    reflector = Speaker(network, kestrel.asn).attach(kestrel, None)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, reflector, provider)
    update = reflector.announcement([PREFIX], (64510,), {wire.NEXT_HOP: wire.packed(EXIT)})
    reflector.send(update)
    provider.announce(PREFIX, path=(64501, 64510))
    wait_equal(lambda: gateway_to(kestrel.host, ADDRESS), "10.0.0.9")
    kestrel.host.ip(f"route del {EXIT}")
    wait_equal(lambda: gateway_to(kestrel.host, ADDRESS), provider.address)

    if resets:
        reflector.disconnect()
        wait_equal(lambda: kestrel.summary()["established"], 1)
        reflector.connect(kestrel)
    if restarts:
        kestrel.stop()
        start_with(kestrel, reflector, provider)
        provider.announce(PREFIX, path=(64501, 64510))
    reflector.send(update)
    time.sleep(5)
    with symptom():
        assert gateway_to(kestrel.host, ADDRESS) == provider.address
    return kestrel


def test_reset_revives_a_lost_next_hop(network: Network) -> None:
    kestrel = check(network, resets=True)
    kestrel.host.ip("route add 172.16.0.0/12 via 10.0.0.254")  # the default is meant to serve
    wait_equal(lambda: gateway_to(kestrel.host, ADDRESS), "10.0.0.254")


def test_reset_revives_a_lost_next_hop_control(network: Network) -> None:
    check(network, resets=False)


@known_bug("bug 503, since a fresh daemon cannot know what the IGP once had")
def test_restart_revives_a_lost_next_hop(network: Network) -> None:
    check(network, resets=False, restarts=True)
