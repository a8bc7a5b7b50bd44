"""Routers that could each take another's route to one customer never all leave their own."""

import signal
import time

from harness import wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = ["192.0.2.0/24", "198.51.100.0/24"]


def test_two_providers_lower_the_preference_by_their_own_rules(network: Network) -> None:
    left, right, member = routers = [Kestrel(network, asn) for asn in (64501, 64502, 64503)]
    for one in routers:
        for other in routers:
            if one is not other:
                one.add_neighbor(other, "peer")
    LongLine(left.host, right.host, 0.1)
    customer = Kestrel(network, 64505, originate=PREFIXES)
    for provider in left, right:
        provider.add_neighbor(customer, "customer", **{"import": "low"})
        provider.more_config = "[[policy.low]]\nset_preference = 300\n"
        customer.add_neighbor(provider, "provider")
        provider.start()
    customer.start()
    observer = Speaker(network, 64506).attach(member, "customer")
    start_with(member, observer)
    for router in routers:
        wait_equal(lambda: len(router.query("show", "route", PREFIXES[1])), 2)
    wait_equal(lambda: len(observer.routes()), 2)
    time.sleep(2)

    for provider in left, right:
        provider.more_config = "[[policy.low]]\nset_preference = 80\n"
        provider.write_config()
    for provider in left, right:
        provider.process.send_signal(signal.SIGHUP)
    wait_equal(observer.routes, dict.fromkeys(PREFIXES, (64503, 64502, 64505)))
    time.sleep(3)
    assert not any(update.withdrawn for update in observer.session.updates)


def flap(network: Network, count: int, round_trip: float) -> tuple[float, int]:
    """The customer asks all its providers, which meet at a route server, for a lower preference.

    Returns the seconds until they rest, and how often a member lost the route.
    """
    server, member = Kestrel(network, 64510), Kestrel(network, 64511)
    providers = [Kestrel(network, 64520 + number) for number in range(count)]
    for client in *providers, member:
        server.add_neighbor(client, "route-server-client", passive=True, hold_time=90)
        client.add_neighbor(server, "route-server", hold_time=90)
    for number, provider in enumerate(providers):
        provider.more_config = '[[policy.low]]\nif.community = "64500:80"\nset_preference = 80\n'
        LongLine(provider.host, server.host, round_trip)
        server.host.ip(f"link set line name line{number}", "rule delete ipproto tcp table 7")
    server.start()
    links = [Speaker(network, 64505).attach(provider, "customer", **{"import": "low"})
             for provider in providers]
    observer = Speaker(network, 64506).attach(member, "customer")
    for router, speaker in zip((*providers, member), (*links, observer)):
        start_with(router, speaker)
    server.wait_established(*providers, member)
    for link in links:
        link.announce(PREFIXES[0])
    for provider in providers:
        wait_equal(lambda: len(provider.query("show", "route", PREFIXES[0])), 2)
    time.sleep(2)

    for link in links:
        link.announce(PREFIXES[0], more={wire.COMMUNITIES: wire.u16(64500, 80)})
    began = last_change = time.monotonic()
    seen = len(observer.session.updates)
    while time.monotonic() < last_change + 8 + round_trip and last_change < began + 60:
        time.sleep(0.1)
        if seen != len(observer.session.updates):
            seen, last_change = len(observer.session.updates), time.monotonic()
    server.assert_never_reset(*providers)
    print(f"the last change came after {last_change - began:.1f} s")
    return last_change - began, sum(len(update.withdrawn) for update in observer.session.updates)


def test_distant_providers_behind_a_route_server_come_to_rest(network: Network) -> None:
    seconds, _ = flap(network, 4, round_trip=0.8)
    assert seconds < 60


@known_race("bug 680, behind a route server")
def test_no_member_loses_the_route_meanwhile(network: Network) -> None:
    _, losses = flap(network, 4, round_trip=0.8)
    with symptom():
        assert losses == 0


@known_race("bug 312, with round trips of seconds")
def test_news_takes_longer_than_a_route_may_stay(network: Network) -> None:
    seconds, _ = flap(network, 8, round_trip=3)
    with symptom():
        assert seconds < 60
