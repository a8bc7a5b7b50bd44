"""One run of the five features' names, refusals, rollbacks, upgrades, memory limits and costs.

Copy it to tests/system/test_features.py, and run it with `pytest -rP`. Several cases only print
what they find, for reading beside journal/the-five-features.md.
"""

import contextlib
import json
import struct
import subprocess
import time

import pytest

from harness import flowspec as flow
from harness import tables, wire
from harness.border import end_table
from harness.control import failure, start_kestrelctl
from harness.flowspec import FlowSpeaker, installed, states, towards
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.paths import KESTRELCTL
from harness.peers import Bird, Frr
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

N = '[[neighbor]]\naddress = "10.9.9.9"\nasn = 1\nrelationship = "customer"\n'
K = '[[key.carrier]]\nsecret_file = "k.key"\n'


def test_refusals(network):
    k = Kestrel(network)
    k.host.write("k.key", "hunter2\n")
    k.start()
    P = "[[policy.p]]\n"
    for text in [
        '[fib]\nmultipath = 4\nweights = "speed"', '[fib]\nweights = "bandwidth"', '[fib]\nweights = true',
        P + 'set_origin = "bgp"', P + 'if.med = "99-0"', P + 'if.med = -1', P + 'if.med = 4294967296',
        P + 'then = "reject"\nif.from = "friend"', P + 'then = "reject"\nif.from = []',
        P + 'add_communities = "bandwidth:0"', P + 'add_communities = "bandwidth:x"',
        P + 'add_communities = "rt:4200000000:70000"', P + 'add_communities = "rt:1:*"',
        '[route_server]\nnot_to = "rt:0"',
        N + 'flowspec = "yes"', N + 'flowspec = true\nmax_filters = -1', N + 'max_filters = 5',
        N + 'flowspec = true\nmax_filters = 0',
        '[flowspec]\ninstall = 1', '[flowspec]\ninstal = true',
        N + 'keys = "nope"', K + 'id = 1\nalgorithm = "hmac-sha256"\n' + N + 'password = "x"\nkeys = "carrier"',
        K + 'algorithm = "hmac-sha1"\nid = 256', K + 'id = 1\nalgorithm = "md5"',
        K + 'algorithm = "hmac-sha1"\nsend_id = 1', K + 'algorithm = "hmac-sha1"\nid = 1\nsend_id = 1',
        K + 'id = 1\nalgorithm = "hmac-sha1"\n' + K + 'algorithm = "hmac-sha1"\nid = 1',
        K + 'id = 1\npreferred = true\nalgorithm = "hmac-sha1"\n' + K + 'algorithm = "hmac-sha1"\nid = 2\npreferred = true',
        '[[key.c]]\nid = 1\nalgorithm = "hmac-sha1"\nsecret_file = "absent"',
        '[[key.c]]\nid = 1\nalgorithm = "hmac-sha1"\nsecret = "hunter2"',
        N + "allowas_in = true",
    ]:
        k.more_config = text
        path = k.write_config()
        r = k.attempt("reload")
        print(r.returncode, len(path.read_text().splitlines()), repr(text.splitlines()[-1]), "=>", r.stderr.strip().split("kestrel.toml")[-1])


def test_words(network):
    k = Upgradable(network)
    k.host.write("carrier-1.key", "hunter2\n")
    k.more_config = '''
[fib]
multipath = 4
weights = "bandwidth"
[[originate]]
prefixes = ["10.244.0.0/16"]
while_learned = "10.244.0.0/16 le 32"
unless_learned = "192.0.2.0/24"
hide_specifics = true
[[originate]]
prefixes = ["10.245.0.0/16"]
while_learned = ["10.245.0.0/16 le 32", "1.0.0.0/8"]
[[key.carrier]]
id = 1
algorithm = "hmac-sha256"
secret_file = "carrier-1.key"
preferred = true
[[key.carrier]]
send_id = 2
receive_id = 3
algorithm = "hmac-sha1"
secret_file = "carrier-1.key"
[[key.carrier]]
id = 4
algorithm = "aes-128-cmac"
secret_file = "carrier-1.key"
[flowspec]
install = true
[[policy.out]]
if.from = ["customer", "internal", "own"]
if.med = "0-99"
set_origin = "incomplete"
add_communities = ["bandwidth:100", "rt:1:2"]
[[policy.out]]
if.med = 7
remove_communities = ["rt:1:2"]
'''
    shop = FlowSpeaker(network, 64501).attach(k, "customer", name="shop", default_route="while-provider")
    up = FlowSpeaker(network, 64502).attach(k, "provider", name="up", export="out")
    rs = Speaker(network, 64504).attach(k, "route-server", name="rs")
    Speaker(network, 64503).attach(k, "peer", keys="carrier", name="signed")
    start_with(k, shop, up, rs)
    watch = start_kestrelctl(k, "--json", "watch", "--offers")
    time.sleep(.5)
    shop.announce("10.244.1.0/24")
    shop.announce("10.244.1.7/32", more={wire.COMMUNITIES: wire.u16(65535, 666)})
    up.announce("2.0.0.0/8")
    shop.filter(towards("10.244.1.9/32"))
    for one in (shop, up, rs):
        one.send(wire.update())
    wait_equal(lambda: (set(up.routes()), set(rs.routes()), set(shop.routes())), ({"10.244.0.0/16"}, {"10.244.0.0/16"}, {"10.244.0.0/16", "0.0.0.0/0", "2.0.0.0/8"}))
    print(up.session.routes["10.244.0.0/16"].attributes)
    print("up", up.routes(), "rs", rs.routes(), "shop", shop.routes(), up.rules())
    for words in ["filter destination 192.0.2.7/32 protocol udp source-port 123 discard",
                  "filter destination 192.0.2.7/32 protocol udp source-port 123 rate 1000 --lease 60",
                  "show filters", "explain 10.244.1.9", "explain 10.244.0.0/16", "plan --lose shop", "plan --lose up", "plan",
                  "unfilter destination 192.0.2.7/32 protocol udp source-port 123",
                  "show churn", "doctor", "show neighbors", "plan --lose nobody"]:
        for j in ([], ["--json"]):
            r = k.attempt(*j, *words.split())
            print("$", *j, words, "->", r.returncode, "\n" + (r.stdout + r.stderr)[:1100])
            assert "hunter2" not in r.stdout + r.stderr
    up.announce("192.0.2.0/24")
    wait_equal(lambda: "10.244.0.0/16" in rs.routes(), False)
    up.withdraw("192.0.2.0/24", "2.0.0.0/8")
    wait_equal(lambda: "0.0.0.0/0" in shop.routes(), False)
    time.sleep(.5)
    watch.terminate()
    print(watch.communicate()[0].decode()[-900:])
    help = k.attempt("--help").stdout
    for word in ["filter", "unfilter", "show filters", "show churn", "doctor", "--lose", "--offers", "--lease"]:
        assert word in help, word


def test_rollback_and_upgrade_of_all(network):
    k = Upgradable(network)
    base = '[fib]\nmultipath = 4\n%s\n[flowspec]\ninstall = true\n'
    k.more_config = base % ""
    shops = [FlowSpeaker(network, 64501).attach(k, "customer") for _ in range(2)]
    up = FlowSpeaker(network, 64502).attach(k, "provider")
    inner = Speaker(network, 64500).attach(k, None)
    start_with(k, *shops, up, inner)
    for at, shop in enumerate(shops):
        shop.announce("10.244.1.0/24", "11.0.0.0/24", more={wire.EXTENDED_COMMUNITIES: struct.pack("!HHf", 4, 1, (1 + 2 * at) * 1e6)})
        shop.send(wire.update())
    up.announce("2.0.0.0/8")
    up.send(wire.update()), inner.send(wire.update())
    shops[0].filter_all([f"11.0.0.{at}/32" for at in range(5)])

    def state():
        import re
        route = k.host.run("ip", "route", "show", "11.0.0.0/24")
        weights = [int(w) for w in re.findall(r"weight (\d+)", route)]
        return (sorted((p, r.value(wire.ORIGIN), bool(b"\0\2" in (r.value(wire.EXTENDED_COMMUNITIES) or b""))) for p, r in up.session.routes.copy().items()),
                "0.0.0.0/0" in inner.routes(), len(installed(k)), len(up.rules()),
                len(weights) == 2 and max(weights) // min(weights), sorted(kernel_prefixes(k.host)))
    wait_equal(lambda: state()[2:5], (5, 5, 1))
    wait_equal(lambda: len(state()[0]), 2)
    before = state()
    k.more_config = base % 'weights = "bandwidth"' + '''
[[originate]]
prefixes = ["10.244.0.0/16"]
while_learned = "10.244.0.0/16 le 32"
hide_specifics = true
[[originate]]
prefixes = ["45.0.0.0/16"]
unless_learned = "46.0.0.0/16"
[[policy.out]]
if.from = "customer"
if.med = 0
set_origin = "egp"
add_communities = "rt:1:2"
'''
    k.neighbors[0]["max_filters"] = 2
    k.neighbors[2]["export"] = "out"
    k.neighbors[3]["default_route"] = "while-provider"
    k.write_config()
    print(k.ctl("plan"))
    after = [("10.244.0.0/16", b"\0", False), ("11.0.0.0/24", b"\1", True), ("45.0.0.0/16", b"\0", False)], True, 2, 2, 3
    for how in ("rollback", "lapse", "upgrade, then rollback"):
        k.reload("--confirm", "8" if how == "lapse" else "600")
        wait_equal(lambda: state()[:5], after)
        if "upgrade" in how:
            updates = len(up.session.updates), up.session.rule_messages, len(inner.session.updates)
            k.upgrade()
            k.wait_settled()
            assert state()[:5] == after
            assert updates == (len(up.session.updates), up.session.rule_messages, len(inner.session.updates))
        if how != "lapse":
            k.ctl("rollback")
        wait_equal(state, before)
    k.assert_never_reset(*shops, up, inner)


def test_a_refused_upgrade_keeps_rules(network):
    k = Upgradable(network)
    k.more_config = "[flowspec]\ninstall = true"
    k.start()
    k.ctl("filter", "destination", "11.0.0.1", "discard")
    k.install("#!/bin/sh\nexit 1\n")
    print(k.refusal())
    k.ctl("filter", "destination", "11.0.0.2", "discard")
    assert len(installed(k)) == 2 and "11.0.0.1" in k.host.run("nft", "list", "ruleset")


AGG = "".join(f'[[originate]]\nprefixes = "{a}.0.0.0/8"\nwhile_learned = "0.0.0.0/0 le 24"\nhide_specifics = true\n' for a in range(1, 33))
WORDS = '[[policy.in]]\nif.med = "0-9"\nif.from = "customer"\nset_origin = "egp"\nadd_communities = ["rt:1:2", "bandwidth:10"]\n'


@pytest.mark.parametrize("config", [AGG, WORDS, WORDS + '[fib]\nmultipath = 4\nweights = "bandwidth"\n', "[flowspec]\ninstall = true\n"], ids=["agg", "words", "weights", "flow"])
def test_memory(network, config):
    k = Kestrel(network, hold_time=300)
    k.more_config = config
    keys = {"import": "in"} if "policy" in config else {}
    greedy = FlowSpeaker(network, 64501).attach(k, "customer", max_prefixes=5_000_000, max_filters=100_000, **keys)
    healthy = FlowSpeaker(network, 64502).attach(k, "customer", **keys)
    start_with(k, greedy, healthy)
    healthy.announce("99.0.0.0/24", "1.0.0.0/24")
    healthy.filter(towards("99.0.0.1/32"))
    greedy.announce("12.0.0.0/8")
    k.wait_settled()
    k.leave_memory(20 << 20, before_margin=True)
    answers = set()
    with contextlib.suppress(OSError):
        for at in range(0, 1_000_000, 20_000):
            if greedy.session.ended.is_set():
                break
            if "flowspec" in config:
                greedy.filter_all([f"12.{i >> 16}.{i >> 8 & 255}.{i & 255}/32" for i in range(at // 20, at // 20 + 1000)])
            else:
                greedy.send(tables.announcements(greedy, range(at, at + 20_000), 1))
            for words in ("plan", "plan --lose " + greedy.address, "show churn", "show filters", "show metrics"):
                r = k.attempt(*words.split())
                answers.add((words[:9], r.returncode, r.stderr[:60]))
    wait_for(greedy.session.ended.is_set, "the end")
    print(at, k.neighbor(greedy)["last_error"], sorted(answers), k.attempt("doctor").stdout)
    k.wait_settled()
    k.assert_never_reset(healthy)
    if "flowspec" in config:
        wait_equal(lambda: installed(k), ["destination 99.0.0.1/32"])


def test_tools_beside_bird_and_frr(network):
    k, bird, frr = Kestrel(network), Bird(network, 64501), Frr(network, 64502)
    k.add_neighbor(bird, "provider", name="bird")
    k.add_neighbor(frr, "provider", name="frr")
    k.start(), bird.start(k), frr.start(k)
    k.wait_established(bird, frr)
    watch = start_kestrelctl(k, "watch", "--offers")
    time.sleep(.3)
    bird.announce("1.0.0.0/24"), frr.announce("1.0.0.0/24"), bird.announce("2.0.0.0/24")
    wait_equal(lambda: [n["received"] for n in k.query("show", "neighbors")], [2, 1])
    print(k.ctl("plan", "--lose", "bird"))
    for _ in range(3):
        bird.withdraw("2.0.0.0/24"), time.sleep(1), bird.announce("2.0.0.0/24"), time.sleep(1)
    print(k.ctl("show", "churn"))
    assert k.ctl("doctor") == ""
    watch.terminate()
    print(watch.communicate()[0].decode())


@pytest.mark.parametrize("length", [0, 32, 24])
def test_timing(network, length):
    k = Upgradable(network, hold_time=300)
    k.more_config = "[flowspec]\ninstall = true\n"
    a = FlowSpeaker(network, 64501).attach(k, "provider", max_filters=20000)
    b = FlowSpeaker(network, 64502).attach(k, "provider")
    start_with(k, a, b)
    for s in (a, b):
        s.send(tables.announcements(s, range(1_000_000), 6))
        wait_equal(lambda: k.neighbor(s)["received"], 1_000_000)
    if length:
        a.filter_all([tables.prefix(at * 100).replace("/24", f"/{length}") for at in range(10_000)])
        wait_equal(lambda: len(installed(k)), 10_000)
    k.wait_settled()
    for words in ["plan", "plan --lose " + a.address, "--json plan --all --lose " + a.address, "show metrics", "show filters", "explain 1.0.0.1", "doctor"]:
        times = []
        for _ in range(3):
            began, cpu = time.monotonic(), k.cpu_seconds()
            out = k.attempt(*words.split()).stdout
            times.append(f"{time.monotonic() - began:.3f}/{k.cpu_seconds() - cpu:.3f}")
        print(length, words, times, [line for line in out.splitlines() if line.startswith("FlowSpec rules:")])
    print(k.upgrade())


def test_no_packet_passes_while_its_chain_is_rewritten(network):
    import socket, threading
    from harness.packets import forward_packets
    k, attacker, victim = Upgradable(network), network.host(), network.host()
    k.more_config = "[flowspec]\ninstall = true"
    k.start()
    forward_packets(k.host)
    victim.ip("addr add 11.0.0.7/32 dev lo")
    attacker.ip(f"route add 11.0.0.7 via {k.host.ipv4}")
    k.host.ip(f"route add 11.0.0.7 via {victim.ipv4}")
    with victim.entered():
        sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sink.bind(("11.0.0.7", 500))
    with attacker.entered():
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    out.sendto(b"x", ("11.0.0.7", 500))
    sink.settimeout(5)
    assert sink.recv(9) == b"x"
    k.ctl("filter", "destination", "11.0.0.7", "destination-port", "500", "discard")
    stop, sent = threading.Event(), [0]

    def flood():
        while not stop.is_set():
            out.sendto(b"x", ("11.0.0.7", 500))
            sent[0] += 1
    thread = threading.Thread(target=flood)
    thread.start()
    for at in range(100):
        k.ctl("filter", "destination", "11.0.0.7", "destination-port", str(401 + 2 * at), "discard")
        k.ctl("filter", "destination", f"11.0.0.0/{8 + at % 20}", "source", f"13.0.0.0/{8 + at // 20}", "discard")
        if at % 25 == 0:
            k.upgrade()
    stop.set(), thread.join()
    sink.settimeout(.2)
    with pytest.raises(TimeoutError):
        sink.recv(9)
    counted = sum(rule["packets"] for rule in k.query("show", "filters"))
    print("packets", sent, counted)
    assert counted == sent[0]


def test_exabgp_reads_our_rules_and_gobgp_sends_ipv6(network):
    from harness.peers.exabgp import ExaBgp
    from harness.peers.gobgp import GoBgp
    k = Kestrel(network)
    k.more_config = "[flowspec]\ninstall = true"
    exa = ExaBgp(network, 64501)
    exa.families = "ipv4 flow; ipv6 flow;"
    go = GoBgp(network, 64502, options='[[neighbors.afi-safis]]\nconfig.afi-safi-name = "ipv6-flowspec"\n')
    k.add_neighbor(exa, "customer", flowspec=True), k.add_neighbor(go, "provider", flowspec=True)
    k.start(), exa.start(k), go.start(k)
    k.wait_established(exa, go)
    go.announce("2a00:5::/32")
    go.host.run(*"gobgp global rib add -a ipv6-flowspec match destination 2a00:5::1/128 protocol tcp destination-port ==80 then rate-limit 500".split())
    k.ctl(*"filter destination 192.0.2.7/32 protocol udp source-port 123 discard".split())
    wait_equal(lambda: len(installed(k)), 2)
    got = (exa.host.folder / "received").read_text
    wait_for(lambda: "192.0.2.7/32" in got() and "2a00:5::1/128" in got(), "rules")
    print("exa", [line[line.find('"message"'):] for line in got().splitlines() if "announce" in line])
    go.host.run(*"gobgp global rib del -a ipv6-flowspec all".split())
    wait_equal(lambda: len(installed(k)), 1)
    wait_for(lambda: "withdraw" in got(), "withdrawal")
    k.assert_never_reset(exa, go)


USES = {"none": "", "aggregate": '[[originate]]\nprefixes = "0.0.0.0/3"\nwhile_learned = "0.0.0.0/3 le 24"\nhide_specifics = true\n',
        "words": WORDS.replace("customer", "provider"), "default": "", "flowspec": "[flowspec]\ninstall = true\n"}


@pytest.mark.parametrize("use", USES)
def test_cost(network, use):
    """Two full tables in, one out to a customer, 100,000 lone changes, and the first provider's loss."""
    import os
    k = Kestrel(network, hold_time=300)
    k.more_config = USES[use]
    keys = {"import": "in"} if use == "words" else {}
    a, b = (Speaker(network, asn).attach(k, "provider", **keys) for asn in (64501, 64502))
    c = Kestrel(network, 64510, hold_time=300)
    k.add_neighbor(c, "customer", **({"default_route": "while-provider"} if use == "default" else {})), c.add_neighbor(k, "provider")
    c.start()
    start_with(k, a, b)
    k.wait_established(c)
    idle = k.memory_kib()
    data = [tables.announcements(s, range(1_000_000), 6) for s in (a, b)]
    churn = tables.announcements(a, range(0, 1_000_000, 10), 1, 2)
    if os.environ.get("PERF"):
        perf = subprocess.Popen(["perf", "record", "-q", "-F", "10000", "-e", "cpu-clock:u", "-o", os.environ["PERF"], "-p", str(k.process.pid)])
        time.sleep(1)
    cpu = [k.cpu_seconds()]

    def done():
        time.sleep(1)
        k.wait_settled()
        cpu.append(k.cpu_seconds())
    for s, table in zip((a, b), data):
        s.send(table)
        wait_equal(lambda: k.neighbor(s)["received"], 1_000_000)
    done()
    memory = k.memory_kib()
    a.send(churn)
    done()
    a.disconnect()
    done()
    if os.environ.get("PERF"):
        perf.terminate(), perf.wait()
    print("cost", use, [round(1000 * (y - x)) for x, y in zip(cpu, cpu[1:])], idle, memory)


def test_more_a_request_passes_an_aggregate_and_defaults_go_by_family(network):
    k, other = Kestrel(network), Kestrel(network)
    k.more_config = '[[originate]]\nprefixes = "45.0.0.0/16"\nwhile_learned = "45.0.0.0/16 le 32"\nhide_specifics = true\n'
    shop = Speaker(network, 64501).attach(k, "customer", blackhole=True, allow_prefixes_file=str(k.host.write("list", "45.0.0.0/16 le 24")), default_route="while-provider")
    up = Speaker(network, 64502).attach(k, "provider", blackhole=True)
    k.add_neighbor(other, None, default_route=True), other.add_neighbor(k, None, default_route=True)
    other.start()
    start_with(k, shop, up)
    shop.announce("45.0.1.0/24")
    shop.announce("45.0.1.7/32", more={wire.COMMUNITIES: wire.u16(65535, 666)})
    k.ctl("announce", "45.0.2.7/32", "blackhole")
    up.announce("2a00::/32")
    time.sleep(2)
    print("up", up.routes(), "shop", shop.routes())
    print("up", k.ctl("show", "route", "0.0.0.0/0"), other.ctl("show", "route", "0.0.0.0/0"), k.ctl("explain", "45.0.1.7/32"))
    assert set(up.routes()) == {"45.0.0.0/16", "45.0.1.7/32", "45.0.2.7/32"}
    assert "::/0" in shop.routes() and "0.0.0.0/0" not in shop.routes()
    assert all(r["neighbor"] is None for one in (k, other) for r in one.query("show", "routes") if r["prefix"].endswith("/0"))


@pytest.mark.parametrize("keys", [{}, {"add_path": "both"}, {"graceful_restart": True}, {"range": "10.0.0.0/24"}], ids=str)
def test_more_a_session_with_only_flowspec(network, keys):
    from harness.peers.exabgp import ExaBgp
    k = Upgradable(network)
    k.more_config = '[fib]\nmultipath = 2\n[flowspec]\ninstall = true\n'
    exa = ExaBgp(network, 64500, options="flow { route one { match { destination 11.0.0.8/32; } then { discard; } } }")
    exa.families = "ipv4 flow;"
    entry = k.add_neighbor(exa, None, flowspec=True, **keys)
    if "range" in keys:
        del entry["address"]
    shop = FlowSpeaker(network, 64501).attach(k, "customer")
    start_with(k, shop)
    exa.start(k)
    wait_equal(lambda: len(installed(k)), 1)
    shop.announce("11.0.0.0/24"), end_table(shop)
    began = time.monotonic()
    k.ctl("wait", "settled")
    wait_equal(lambda: kernel_prefixes(k.host), {"11.0.0.0/24"})
    print("up", time.monotonic() - began, k.attempt("doctor").stdout, k.ctl("plan"), k.ctl("plan", "--lose", exa.address), k.ctl("explain", "11.0.0.8"))
    assert "0 gained, 1 lost" in k.ctl("plan", "--lose", exa.address) and "No session" in k.ctl("plan")
    k.upgrade()
    assert len(installed(k)) == 1
    print("up", k.attempt("refresh", exa.address))
    print("up", k.attempt("drain", exa.address))
    wait_equal(lambda: len(installed(k)), 0)


def test_more_a_plan_beside_catalogs_and_at_a_route_server(network):
    border, inner, server = Kestrel(network), Kestrel(network), Kestrel(network, 64600)
    border.add_neighbor(inner, None, flowspec=True), inner.add_neighbor(border, None, flowspec=True)
    border.add_neighbor(server, "route-server", flowspec=True), server.add_neighbor(border, "route-server-client", flowspec=True)
    a, b = (FlowSpeaker(network, asn).attach(server, "route-server-client", max_prefixes=10**6) for asn in (64501, 64502))
    border.neighbors[1]["max_prefixes"] = 10**6
    start_with(server, a, b)
    a.send(tables.announcements(a, range(100_000), 6))
    b.send(tables.announcements(b, range(50_000, 150_000), 6))
    for s in (a, b):
        s.filter_all([tables.prefix(at) for at in range(0, 150_000, 500)])
    wait_equal(lambda: server.summary()["routes"], 150_000)
    border.start(), inner.start()
    def used(k):
        return sum("install is off" in r["reason"] for r in k.query("show", "filters"))
    for k in (server, border, inner):
        wait_equal(lambda: used(k), 300)
        k.wait_settled()
        assert k.ctl("plan") == "No session or route would change.\n"
    assert {"kind": "filters", "gained": 0, "lost": 100, "moved": 100} in server.query("plan", "--lose", a.address)
    inner.more_config = '[[policy.in]]\nif.path_contains = 64501\nthen = "reject"'
    inner.neighbors[0]["import"] = "in"
    inner.write_config()
    assert {"kind": "filters", "gained": 0, "lost": 200, "moved": 0} in inner.query("plan")
    inner.reload()
    wait_equal(lambda: used(inner), 100)
    inner.more_config = '[[policy.in]]\nset_med = 5'
    inner.write_config()
    assert {"kind": "filters", "gained": 200, "lost": 0, "moved": 0} in inner.query("plan")
    print("up", {key: value for key, value in inner.neighbor(border).items() if "catalog" in key or "group" in key})
