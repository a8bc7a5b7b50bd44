"""Which FlowSpec rules are valid, and who gets them."""

import random
from ipaddress import IPv4Network

from harness import flowspec as flow
from harness import wire
from harness.control import failure
from harness.flowspec import FlowSpeaker, installed, states, towards
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

INSTALL = "[flowspec]\ninstall = true"


def test_validity_follows_the_routes(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = INSTALL
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer")
    rival = FlowSpeaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, shop, rival)
    wide, narrow, host = "11.0.0.0/16", "11.0.1.0/24", "11.0.1.7/32"

    def expect(*reasons: str) -> None:
        wait_equal(lambda: list(states(kestrel).values()), list(reasons))
        wait_equal(lambda: len(rival.rules()), reasons.count("installed"))

    shop.filter_all([wide, narrow, host])
    expect(*["no route covers its destination"] * 3)
    rival.announce("11.0.1.128/25")
    wait_for(kestrel.routes, "the rival's route")
    shop.announce("11.0.0.0/8")
    expect("installed", *["the more specific route 11.0.1.128/25 comes from AS 64502"] * 2)
    rival.withdraw("11.0.1.128/25")
    expect(*["installed"] * 3)
    rival.announce(narrow)
    expect(*[f"it comes from AS 64501, but the best route, {narrow}, comes from AS 64502"] * 2,
           f"the more specific route {narrow} comes from AS 64502")
    shop.announce(narrow)  # which wins by its identifier
    expect(*["installed"] * 3)
    shop.disconnect()
    expect()

    kestrel.ctl("announce", "12.0.0.0/24")
    rival.filter(towards(host), path=[64501])
    rival.filter(towards(narrow), path=[64502, 64500])
    rival.filter(towards("12.0.0.1/32"))
    rival.filter(flow.pattern(flow.SOURCE, narrow))
    expect("the first AS of its path is not the neighbor's", "our own AS is in the path",
           "it comes from AS 64502, but the best route, 12.0.0.0/24, is our own",
           "it has no destination prefix")


def test_rules_obey_the_business_rules_across_two_borders(network: Network) -> None:
    west, east = Kestrel(network), Kestrel(network)
    west.add_neighbor(east, None, flowspec=True)
    east.add_neighbor(west, None, flowspec=True)
    kinds = ["customer", "peer", "provider"] * 2
    speakers = [FlowSpeaker(network, 65000 + at).attach(west if at < 3 else east, kind)
                for at, kind in enumerate(kinds)]
    start_with(west, *speakers[:3])
    start_with(east, *speakers[3:])
    for at, speaker in enumerate(speakers):
        speaker.announce(f"11.0.{at}.0/24")
        speaker.filter(towards(f"11.0.{at}.7/32"))
    west.ctl("filter", "source", "2a00::/32", "discard")
    for speaker, kind in zip(speakers, kinds):
        wait_equal(speaker.rules, {flow.pattern(flow.SOURCE, "2a00::/32"): (64500,)} | {
            towards(f"11.0.{at}.7/32"): (64500, sender.asn) for at, sender in enumerate(speakers)
            if sender is not speaker and "customer" in (kind, kinds[at])})
        assert not any(wire.LARGE_COMMUNITIES in rule for rule in speaker.session.rules.values())
    assert set(states(east).values()) == {"flowspec.install is off"}

    sent = speakers[0].session.rule_messages
    speakers[0].send(wire.message(wire.ROUTE_REFRESH, wire.u16(1, flow.SAFI)))
    wait_equal(lambda: speakers[0].session.rule_messages, sent + 5)


def test_a_reflector_with_clients_of_another_make(network: Network) -> None:
    kestrel = Kestrel(network)
    client = FlowSpeaker(network, 64500).attach(kestrel, None, reflector_client=True)
    one, other = (FlowSpeaker(network, 64500).attach(kestrel, None) for _ in range(2))
    transit = FlowSpeaker(network, 64502).attach(kestrel, "provider", local_as=64999)
    start_with(kestrel, client, one, other, transit)
    clients, ones = towards("11.0.0.7/32"), towards("12.0.0.7/32")
    one.filter(ones)
    wait_equal(client.rules, {ones: ()})
    client.filter(clients)
    wait_equal(other.rules, {clients: ()})
    assert other.session.rules[clients][wire.ORIGINATOR_ID].value == wire.packed(client.id)
    assert not transit.rules()
    config = kestrel.write_config()
    config.write_text(config.read_text().replace(
        "reflector_client", 'ours = { prefix = "11.0.0.0/8 le 32" }\nreflector_client'))
    kestrel.ctl("reload")
    wait_equal(transit.rules, {clients: (64999,)})


def test_a_route_server_passes_rules_between_its_clients(network: Network) -> None:
    server = Kestrel(network)
    one, other = (FlowSpeaker(network, asn).attach(server, "route-server-client")
                  for asn in (64501, 64502))
    start_with(server, one, other)
    one.announce("11.0.0.0/24")
    one.filter_all(["11.0.0.7/32", "12.0.0.7/32"])
    wait_equal(other.rules, {towards("11.0.0.7/32"): (64501,)})


def test_a_route_server_filters_only_what_we_send_through_it(network: Network) -> None:
    kestrel = Kestrel(network)
    server = FlowSpeaker(network, 64501).attach(kestrel, "route-server")
    shop = FlowSpeaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, server, shop)
    server.announce("11.0.0.0/24", path=[shop.asn])
    server.filter(towards("11.0.0.7/32"), path=[shop.asn])
    valid = {"destination 11.0.0.7/32": "flowspec.install is off"}
    wait_equal(lambda: states(kestrel), valid)
    shop.announce("11.0.0.0/24")
    wait_equal(lambda: list(states(kestrel).values()),
               ["the best route, 11.0.0.0/24, does not come through this route server"])
    shop.withdraw("11.0.0.0/24")
    wait_equal(lambda: states(kestrel), valid)


def test_a_reload_that_turns_flowspec_off_takes_the_rules(network: Network) -> None:
    kestrel = Kestrel(network)
    client = FlowSpeaker(network, 64500).attach(kestrel, None, reflector_client=True)
    other = FlowSpeaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, client, other)
    client.filter(towards("11.0.0.7/32"))
    wait_for(other.rules, "the rule")
    kestrel.neighbors[0]["flowspec"] = False
    kestrel.write_config()
    assert "changed: flowspec" in kestrel.ctl("plan")
    kestrel.reload()
    wait_equal(other.rules, {})


def test_rules_beyond_the_limit_wait(network: Network) -> None:
    kestrel = Upgradable(network)
    kestrel.more_config = INSTALL
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer", max_filters=2)
    start_with(kestrel, shop)
    hosts = [f"11.0.{at // 256}.{at % 256}/32" for at in range(1500)]
    names = [f"destination {host}" for host in hosts]
    shop.filter_all(hosts)
    shop.announce("11.0.0.0/16")
    wait_equal(lambda: installed(kestrel), names[:2])
    assert len(states(kestrel)) == 1002 and "max_filters" in states(kestrel)[names[2]]
    kestrel.upgrade()
    shop.unfilter(towards(hosts[0]))
    wait_equal(lambda: installed(kestrel), names[1:3])
    for limit, gained, lost in [(5, 3, 0), (1, 0, 4)]:
        kestrel.neighbors[0]["max_filters"] = limit
        kestrel.write_config()
        assert f"FlowSpec rules: {gained} gained, {lost} lost" in kestrel.ctl("plan")
        kestrel.reload()
        wait_equal(lambda: installed(kestrel), names[1:1 + limit])
    kestrel.assert_never_reset(shop)
    kestrel.neighbors[0]["max_filters"] = -1
    kestrel.write_config()
    assert "max_filters" in failure(kestrel, "reload")


def test_rules_with_unusable_actions_or_too_many_spans(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = INSTALL
    detector = FlowSpeaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, detector)
    good = towards("11.0.0.7/32")
    detector.filter(good)
    detector.filter(towards("11.0.0.8/32"), action=flow.DISCARD + b"\x80\x09" + bytes(6))
    detector.filter(towards("11.0.0.9/32") + flow.component(
        flow.SOURCE_PORT, *((flow.EQUAL, 2 * port) for port in range(200))))
    wait_equal(lambda: list(states(kestrel).values()),
               ["installed", "Kestrel cannot enforce: mark", "it needs more than 40 comparisons"])
    detector.filter(good, action=b"short")
    wait_equal(lambda: installed(kestrel), [])
    kestrel.assert_never_reset(detector)


def test_a_malformed_rule_costs_the_session_only_its_family(network: Network) -> None:
    kestrel = Upgradable(network)
    detector = FlowSpeaker(network, 64500).attach(kestrel, None)
    start_with(kestrel, detector)
    good = towards("11.0.0.7/32")
    detector.filter(good)
    detector.filter(towards("2a00::7/128"), 6)
    detector.announce("11.0.0.0/24")
    wait_equal(lambda: len(states(kestrel)), 2)
    detector.filter(good + b"\x0e\x81\0")
    wait_equal(lambda: list(states(kestrel)), ["destination 2a00::7/128"])
    assert "a FlowSpec rule is malformed: a component is unknown" in kestrel.log()
    kestrel.upgrade()
    detector.filter(good)
    detector.announce("12.0.0.0/24")
    wait_equal(lambda: (len(kestrel.routes()), len(states(kestrel))), (2, 1))
    kestrel.assert_never_reset(detector)
    detector.disconnect()
    detector.connect(kestrel)
    detector.filter(good)
    wait_equal(lambda: list(states(kestrel)), ["destination 11.0.0.7/32"])


def test_a_slow_neighbor_gets_only_the_latest_state(network: Network) -> None:
    kestrel = Kestrel(network)
    shop = FlowSpeaker(network, 64501).attach(kestrel, "customer")
    slow = FlowSpeaker(network, 64502).attach(kestrel, "provider")
    slow.receive_buffer = 4096
    start_with(kestrel, shop, slow)
    slow.reading.clear()
    shop.announce("11.0.0.0/8")
    bulky = {wire.COMMUNITIES: wire.u32(*range(1, 900))}
    rules = [towards(f"11.0.0.{host}/32") for host in range(50)]
    for turn in range(1, 101):
        shop.send(shop.offer(b"".join(map(flow.framed, rules)), action=flow.rate(turn), more=bulky))
        wait_equal(lambda: {rule["action"] for rule in kestrel.query("show", "filters")},
                   {f"rate {turn}"})
    slow.reading.set()
    wait_equal(lambda: [rule[flow.EXTENDED_COMMUNITIES].value
                        for rule in slow.session.rules.copy().values()], [flow.rate(100)] * 50)
    assert slow.session.rule_messages < 50 * 100 / 2


def test_validity_under_random_changes_of_the_routes(network: Network) -> None:
    kestrel = Kestrel(network)
    speakers = [FlowSpeaker(network, asn).attach(kestrel, "peer") for asn in (64501, 64502)]
    start_with(kestrel, *speakers)
    chance = random.Random(1)
    pool = sorted({IPv4Network((11 << 24 | chance.getrandbits(16) & 0xe3c3, length), strict=False)
                   for length in (16, 18, 20, 23, 24, 26, 32) for _ in range(5)})
    routes: list[set[IPv4Network]] = [set(), set()]
    rules: list[set[IPv4Network]] = [set(), set()]

    def is_valid(sender: int, destination: IPv4Network) -> bool:
        best = dict.fromkeys(routes[1], 1) | dict.fromkeys(routes[0], 0)
        covers = [route for route in best if destination.subnet_of(route)]
        return (bool(covers) and best[max(covers, key=lambda route: route.prefixlen)] == sender
                and all(best[route] == sender for route in best if route.subnet_of(destination)))

    for _ in range(60):
        for _ in range(10):
            sender, prefix = chance.randrange(2), chance.choice(pool)
            speaker, rule = speakers[sender], towards(str(prefix))
            if chance.random() < 0.5:
                routes[sender] ^= {prefix}
                text = str(prefix)
                speaker.announce(text) if prefix in routes[sender] else speaker.withdraw(text)
            else:
                rules[sender] ^= {prefix}
                speaker.filter(rule) if prefix in rules[sender] else speaker.unfilter(rule)
        wait_equal(lambda: {(rule["neighbor"], rule["match"]): rule["valid"]
                            for rule in kestrel.query("show", "filters")},
                   {(speaker.address, f"destination {prefix}"): is_valid(sender, prefix)
                    for sender, speaker in enumerate(speakers) for prefix in rules[sender]})
