"""`plan` must foretell exactly what a reload then does, and change nothing itself."""

import random

import pytest

from harness import tables, wire
from harness.control import failure
from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

A, B = "1.0.0.0/16", "2.0.0.0/16"
RELATIONSHIPS = ["customer", "customer", "peer", "provider", "provider", None, None]
NO_CHANGE = {"kind": "total", "gained": 0, "lost": 0, "moved": 0}


def random_rules(chance: random.Random, policy: str, action: str) -> str:
    def rule() -> str:
        prefixes = [tables.prefix(index) for index in chance.sample(range(200), 60)]
        condition = chance.choice([f"if.prefix = {prefixes}",
                                   f"if.origin_as = {chance.randint(1, 3)}"])
        effect = chance.choice(['then = "reject"', action, 'add_communities = "1:1"',
                                'add_communities = "no-export"'])
        return f"[[policy.{policy}]]\n{condition}\n{effect}\n"
    return "".join(rule() for _ in range(chance.randint(1, 3)))


def change_configuration(kestrel: Kestrel, chance: random.Random) -> None:
    if not kestrel.more_config or chance.random() < 0.5:
        kestrel.more_config = (
            random_rules(chance, "in", f"set_preference = {chance.choice([50, 200, 350])}")
            + random_rules(chance, "out", "set_med = 9"))
    if chance.random() < 0.5:
        kestrel.settings["originate"] = [tables.prefix(i) for i in chance.sample(range(220), 10)]
    for neighbor in chance.sample(kestrel.neighbors, 2):
        neighbor["import"] = chance.choice([[], ["in"]])
        neighbor["export"] = chance.choice([[], ["out"]])
        if neighbor.get("relationship") == "customer":
            neighbor["default_route"] = chance.random() < 0.5
        if "relationship" not in neighbor:
            neighbor["reflector_client"] = chance.random() < 0.5


def observe(kestrel: Kestrel) -> dict[str, dict[str, object]]:
    kestrel.ctl("wait", "settled")
    names = {neighbor["address"]: neighbor["address"] for neighbor in kestrel.neighbors}
    state: dict[str, dict[str, object]] = {"installed": {
        route["prefix"]: names.get(route["neighbor"], "(our own)")
        for route in kestrel.query("show", "routes")}}
    for name in names:
        state[f"accepted {name}"] = {route["prefix"]: True for route in
                                     kestrel.query("show", "received", name) if route["accepted"]}
        state[f"advertised {name}"] = {route["prefix"]: {**route, "neighbor": None} for route in
                                       kestrel.query("show", "advertised", name)}
    return state


def compare(before: dict[str, object], after: dict[str, object]) -> tuple[int, int, int]:
    changed = sum(before[prefix] != after[prefix] for prefix in before.keys() & after.keys())
    return len(after.keys() - before.keys()), len(before.keys() - after.keys()), changed


@pytest.mark.parametrize("seed", range(3))
def test_a_plan_comes_true(network: Network, seed: int) -> None:
    chance = random.Random(seed)
    kestrel = Kestrel(network)
    speakers = [Speaker(network, 64501 + number if relationship else kestrel.asn)
                .attach(kestrel, relationship) for number, relationship in enumerate(RELATIONSHIPS)]
    start_with(kestrel, *speakers)
    for number, speaker in enumerate(speakers):
        for first in chance.sample(range(0, 200, 10), 8):
            speaker.announce(*map(tables.prefix, range(first, first + 10)),
                             path=[64501 + number] * chance.randint(1, 2) + [chance.randint(1, 3)],
                             more={wire.COMMUNITIES: wire.u16(9, number)})
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], 80)

    after = observe(kestrel)
    for _ in range(12):
        before, changes = after, kestrel.summary()["changes"]
        change_configuration(kestrel, chance)
        plan = kestrel.query("plan", str(kestrel.write_config()), "--all")
        assert kestrel.summary()["changes"] == changes
        kestrel.reload()
        after = observe(kestrel)

        old, new = before["installed"], after["installed"]
        moves = {line["prefix"]: (line["from"], line["to"]) for line in plan if "prefix" in line}
        assert moves == {prefix: (old.get(prefix), new.get(prefix)) for prefix in old | new
                         if old.get(prefix) != new.get(prefix)}
        assert (plan[-1]["gained"], plan[-1]["lost"], plan[-1]["moved"]) == compare(old, new)
        for speaker in speakers:
            told: Record = next((line for line in plan if line.get("name") == speaker.address), {})
            for side in ("accepted", "advertised"):
                key = f"{side} {speaker.address}"
                counts = [told.get(f"{side}_{how}", 0) for how in ("gained", "lost", "changed")]
                assert tuple(counts) == compare(before[key], after[key]), key
    kestrel.assert_never_reset(*speakers)


@pytest.mark.parametrize("lost", range(len(RELATIONSHIPS)))
def test_a_plan_for_a_lost_neighbor_comes_true(network: Network, lost: int) -> None:
    chance = random.Random(lost)
    kestrel = Kestrel(network)
    speakers = [Speaker(network, 64501 + number if relationship else kestrel.asn)
                .attach(kestrel, relationship) for number, relationship in enumerate(RELATIONSHIPS)]
    # An aggregate and a default route rest on single neighbors' routes.
    kestrel.neighbors[0]["default_route"] = "while-provider"
    kestrel.neighbors[4]["import"] = "none"
    kestrel.more_config = ('[[policy.none]]\nthen = "reject"\n[[originate]]\n'
                           'prefixes = ["9.0.0.0/8"]\nwhile_learned = "9.0.0.0/8 le 24"')
    start_with(kestrel, *speakers)
    speakers[1].announce("9.1.0.0/16")
    for number, speaker in enumerate(speakers):
        speaker.announce(*map(tables.prefix, chance.sample(range(200), 60)), path=[64501 + number])
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], 60 + (number == 1))
    before = observe(kestrel)
    kestrel.host.write("kestrel.toml", "The files play no part.")
    name = speakers[lost].address
    plan = kestrel.query("plan", "--lose", name, "--all")
    assert observe(kestrel) == before
    kestrel.ctl("disable", name)
    after = observe(kestrel)

    old, new = before["installed"], after["installed"]
    moves = {line["prefix"]: (line["from"], line["to"]) for line in plan if "prefix" in line}
    assert moves == {prefix: (old.get(prefix), new.get(prefix)) for prefix in old | new
                     if old.get(prefix) != new.get(prefix)}
    assert (plan[-1]["gained"], plan[-1]["lost"], plan[-1]["moved"]) == compare(old, new)
    for speaker in speakers:
        told: Record = next((line for line in plan if line.get("name") == speaker.address), {})
        assert told.get("takes_over", 0) == list(moves.values()).count((name, speaker.address))
        for side in ("accepted", "advertised"):
            key = f"{side} {speaker.address}"
            counts = [told.get(f"{side}_{how}", 0) for how in ("gained", "lost", "changed")]
            assert tuple(counts) == compare(before[key], after[key]), key
    assert "no neighbor" in failure(kestrel, "plan", "--lose", "nobody")
    assert "unexpected" in failure(kestrel, "plan", "--lose", name, "other.toml")


def test_routes_that_would_be_lost_are_listed_among_many_that_would_move(network: Network) -> None:
    kestrel = Kestrel(network)
    main = Speaker(network, 64501).attach(kestrel, "peer", name="main")
    spare = Speaker(network, 64502).attach(kestrel, "provider", name="spare")
    start_with(kestrel, main, spare)
    for speaker, count in (main, 101), (spare, 100):
        speaker.send(tables.announcements(speaker, range(count)))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], count)
    text = kestrel.ctl("plan", "--lose", "main")
    assert f"lost   {tables.prefix(100):20} main -> no route\n... and 80 more" in text
    assert "spare would take over 100." in text and "Not known: the backups" in text


def test_a_plan_names_the_sessions_that_would_fall(network: Network) -> None:
    kestrel = Kestrel(network)
    speakers = [Speaker(network, 64501 + number).attach(kestrel, "customer", name=name)
                for number, name in enumerate(["same", "rekeyed", "limited", "gone"])]
    start_with(kestrel, *speakers)
    speakers[2].announce(A, B)
    speakers[3].announce(A, path=[64504, 7])
    wait_equal(lambda: [n["received"] for n in kestrel.query("show", "neighbors")], [0, 0, 2, 1])
    assert kestrel.query("plan") == [NO_CHANGE]
    assert kestrel.ctl("plan") == "No session or route would change.\n"

    kestrel.neighbors[1]["password"] = "hunter2"
    kestrel.neighbors[2]["max_prefixes"] = 1
    kestrel.neighbors[3] = {"name": "new", "address": "10.0.0.99", "asn": 9, "relationship": "peer"}
    kestrel.write_config()
    plan = kestrel.query("plan")
    assert {line["name"]: (line["session"], line["reason"], line["advertised_lost"])
            for line in plan if "session" in line} == {
        "same": ("kept", "", 2), "rekeyed": ("reset", "changed: password", 2),
        "limited": ("closed", "its 2 prefixes exceed max_prefixes", 0),
        "new": ("added", "", 0), "gone": ("removed", "", 2)}
    assert plan[-1] == NO_CHANGE | {"lost": 2}
    assert "hunter2" not in kestrel.ctl("plan")
    kestrel.assert_never_reset(*speakers)


def test_a_plan_foretells_that_a_first_client_resets_no_session(network: Network) -> None:
    kestrel = Kestrel(network, 64500)
    peers = {"named": Kestrel(network, 64501), "plain": Kestrel(network, 64502, route_groups=False)}
    for name, peer in peers.items():
        kestrel.add_neighbor(peer, "peer", name=name)
        peer.add_neighbor(kestrel, "peer")
        peer.start()
    kestrel.start()
    kestrel.ctl("wait", "established")

    def sessions() -> dict[str, int]:
        return {line["name"]: line["established_count"]
                for line in kestrel.query("show", "neighbors")}

    kestrel.neighbors.append({"name": "client", "address": "10.0.0.99", "asn": 9,
                              "relationship": "route-server-client"})
    kestrel.write_config()
    assert {line["name"]: line["session"] for line in kestrel.query("plan")
            if "session" in line} == {"client": "added"}
    kestrel.reload()
    wait_equal(sessions, {"named": 1, "plain": 1, "client": 0})
    kestrel.assert_never_reset(*peers.values())


def test_a_plan_counts_what_a_new_neighbor_would_be_sent(network: Network) -> None:
    kestrel = Kestrel(network, originate=["192.0.2.0/24", "198.51.100.0/24", "2001:db8::/32"])
    carrier = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, carrier)
    carrier.announce(A, B)
    wait_equal(lambda: kestrel.summary()["routes"], 5)
    kestrel.more_config = '[[policy.out]]\nif.prefix = "192.0.2.0/24"\nthen = "reject"\n'
    newcomers = {Speaker(network, 64502).attach(kestrel, "customer"): 5,
                 Speaker(network, 64503).attach(kestrel, "peer", export="out"): 2}
    plan = kestrel.query("plan", str(kestrel.write_config()))
    assert [line["advertised_gained"] for line in plan[:-1]] == list(newcomers.values())
    kestrel.reload()
    for speaker, count in newcomers.items():
        speaker.connect(kestrel)
        wait_equal(lambda: len(speaker.routes()), count)


def test_a_plan_fails_where_a_reload_would(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.host.write("allowed.txt", A)
    shop = Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="allowed.txt")
    start_with(kestrel, shop)
    shop.announce(A)
    wait_equal(kestrel.routes, {A: (64501,)})
    typo = kestrel.host.write("typo.toml", "[router]\nans = 1\n")
    assert "typo.toml:2" in failure(kestrel, "plan", str(typo))
    assert "missing.toml" in failure(kestrel, "plan", "missing.toml")

    kestrel.host.write("allowed.txt", "")
    result = kestrel.attempt("plan")
    assert result.returncode != 0 and "1 lost" in result.stdout and "--force" in result.stderr
    assert "--force" in failure(kestrel, "reload")
    assert kestrel.routes() == {A: (64501,)}
    kestrel.reload("--force")
    wait_equal(kestrel.routes, {})


def test_a_plan_and_the_history_see_paths_that_are_in_a_catalog(network: Network) -> None:
    kestrel, peer = Kestrel(network), Kestrel(network, 64999)
    kestrel.add_neighbor(peer, "peer")
    peer.add_neighbor(kestrel, "peer")
    shop = Speaker(network, 64501).attach(kestrel, "customer")
    other = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, shop, other)
    prefixes = [tables.prefix(index) for index in range(200)]
    paths = {prefix: [64501, 1000 + index] for index, prefix in enumerate(prefixes)}
    shop.send(b"".join(shop.announcement([prefix], path) for prefix, path in paths.items()))
    wait_equal(lambda: kestrel.neighbor(shop)["received"], 200)
    peer.start()
    wait_equal(lambda: len(peer.routes()), 200)
    assert peer.neighbor(kestrel)["updates_received"] < 100
    other.announce(*prefixes[:50], path=paths[prefixes[0]])
    wait_equal(lambda: kestrel.neighbor(other)["received"], 50)

    shop.withdraw(prefixes[70])
    wait_equal(lambda: len(peer.routes()), 199)
    heads: list[list[int]] = [[], [kestrel.asn]]
    for router, head in zip((kestrel, peer), heads):
        for prefix in prefixes[69:71]:
            came = router.query("history", prefix)[0]
            assert (came["change"], came["as_path"]) == ("came", head + paths[prefix])

    before = observe(kestrel)
    kestrel.more_config = '[[policy.in]]\nif.origin_as = "1000-1099"\nprepend = 1'
    kestrel.neighbors[1]["import"] = ["in"]
    total = kestrel.query("plan", str(kestrel.write_config()))[-1]
    kestrel.reload()
    outcome = compare(before["installed"], observe(kestrel)["installed"])
    assert (total["gained"], total["lost"], total["moved"]) == outcome == (0, 0, 50)
