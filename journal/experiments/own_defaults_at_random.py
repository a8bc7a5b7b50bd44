"""Shows where packets end among routers that originate a default route, in random networks.

Copy it into tests/system, and give it to `pytest -n 6 -s`. SEEDS is a range such as 0:60,
and EARLIER_KESTRELD names the program that some routers run.
"""

import itertools
import os
import random
import sys
import time

import pytest

from harness import tables
from harness.border import end_table
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.network import Network
from harness.packets import forward_packets
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.speaker import Speaker
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

DEFAULT = "0.0.0.0/0"


@pytest.mark.parametrize("seed", range(*map(int, os.environ["SEEDS"].split(":"))))
def test_show(network: Network, seed: int) -> None:
    chance = random.Random(seed)
    count = chance.choice([3, 4, 4, 5])
    everyone = range(count)
    routers = [Upgradable(network) for _ in everyone]
    loopbacks = [f"172.16.0.{at + 1}" for at in everyone]
    cables = [Cable(at + 1, routers[at].host, routers[at + 1].host) for at in range(count - 1)]
    owners = {end.ipv4: at + side for at, cable in enumerate(cables)
              for side, end in enumerate((cable.near, cable.far))}
    reflector = chance.choice([None, chance.randrange(count)])
    makes = ["new"] * count
    makes[chance.randrange(count)] = chance.choice(["new", "new", "old", "bird"])
    ways = [chance.choice(["", "list", "file", "announce"]) if make != "bird" else ""
            for make in makes]
    keys = chance.choice([{}, {}, {"add_path": "both"}, {"send_backup": True}])
    borders = chance.sample([at for at in everyone if makes[at] != "bird"], 2)
    borders += [at for at in everyone
                if at not in borders and makes[at] != "bird" and chance.random() < 0.3]
    providers = {at: Speaker(network, 64501 + at).attach(routers[at], "provider") for at in borders}
    for at, router in enumerate(routers):
        forward_packets(router.host)
        router.host.ip(f"address add {loopbacks[at]}/32 dev lo")
        router.more_config = "[fib]\n"
    birds, statics = "", ""
    for at, to in itertools.permutations(everyone, 2):
        gateway = (cables[at].far if to > at else cables[at - 1].near).ipv4
        routers[at].host.ip(f"route add {loopbacks[to]} via {gateway} metric {abs(at - to)}")
        if makes[at] == "bird":
            statics += f"route {loopbacks[to]}/32 via {gateway} {{ igp_metric = {abs(at - to)}; }};"
        if reflector in (None, at, to):
            routers[at].add_neighbor(routers[to], None, address=loopbacks[to],
                                     local_address=loopbacks[at], reflector_client=at == reflector,
                                     **keys)
            if makes[at] == "bird":
                client = "rr client;" * (at == reflector)
                birds += bird_session(64500, loopbacks[to], 64500,
                                      f"local {loopbacks[at]}; {client} {QUICK_RETRIES}",
                                      ipv4="import all; export where source = RTS_BGP;")
    for at, router in enumerate(routers):
        if makes[at] == "bird":
            start_bird(router.host, bird_config(router.host, f"""{birds}
                protocol kernel {{ ipv4 {{ export where source = RTS_BGP; }}; }}
                protocol static {{ ipv4; {statics} }}"""))
            continue
        if makes[at] == "old":
            router.program.unlink()
            router.program.symlink_to(os.environ["EARLIER_KESTRELD"])
        if ways[at] == "list":
            router.settings["originate"] = [DEFAULT]
        if ways[at] == "file":
            listed = [DEFAULT, *(tables.prefix(300 * at + index) for index in range(300))]
            router.settings["originate_file"] = str(router.host.write("own", "\n".join(listed)))
        router.start()
        if ways[at] == "announce":
            router.ctl("announce", DEFAULT)
    for at, provider in providers.items():
        provider.connect(routers[at])
        end_table(provider)
    for router, make in zip(routers, makes):
        if make != "bird":
            wait_equal(lambda: router.summary()["established"], len(router.neighbors))

    def fates() -> list[str]:
        gateways = [gateway_to(router.host, "9.9.9.9") for router in routers]
        hops = [gateway and owners.get(gateway, "out") for gateway in gateways]
        ends = []
        for start in everyone:
            place: int | str | None = start
            for _ in everyone:
                place = hops[place] if isinstance(place, int) else place
            ends.append("loop" if isinstance(place, int) else place or "discard")
        return ends

    offering: set[int] = set()
    drained: set[int] = set()
    for step in range(10):
        at = chance.choice(borders)
        event = chance.choice(["one", "one", "one", "all", "drain", "reload", "upgrade"])
        if event == "all" or step == 0:
            for provider in providers.values():
                (provider.withdraw if offering else provider.announce)(DEFAULT)
            offering = set() if offering else set(borders)
        elif event == "one":
            (providers[at].withdraw if at in offering else providers[at].announce)(DEFAULT)
            offering ^= {at}
        elif event == "drain":
            words = ["enable"] if at in drained else ["drain", "--keep", "--wait", "1"]
            routers[at].attempt(words[0], providers[at].address, *words[1:])
            drained ^= {at}
        else:
            routers[at].ctl(event)
        deadline = time.monotonic() + 5
        time.sleep(1.5)
        for router, make in zip(routers, makes):
            if make != "bird":
                router.wait_settled()
        while "loop" in (ends := fates()) and time.monotonic() < deadline:
            time.sleep(0.3)
        sys.stderr.write(f"\nRESULT {seed} {step} {','.join(ends)} {event} {offering=} {drained=} "
                         f"{reflector=} {makes} {ways} {keys}\n")
