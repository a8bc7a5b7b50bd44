"""A route server with IRR lists, RPKI and control communities for every member."""

import argparse
import functools
import json
import random
import time
from collections.abc import Iterable
from pathlib import Path

from .cache import ENDPOINT, Cache
from .members import EDITED_MEMBERS, Exchange, Key, asn_of, load_exchange, roa
from .rig import FIRST_HOST, ROUTER, ROUTER_ASN, Rig, address, make_rig, report

STEPS = ("reload", "rpki", "drop", "rules", "churn", "queries", "stop")
# A member's choice in the exchange's portal. None of them matches a route.
EXPORT_RULES = {
    "none": "",
    "path": 'if.path_contains = {asn}, then = "reject"',
    "prefix": 'if.prefix = ["99.{high}.{low}.0/24"], then = "reject"',
}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--members", type=int, default=1000, help="at least 60")
    parser.add_argument("--prefixes", type=int, default=450_000)
    parser.add_argument("--export", choices=EXPORT_RULES, default="none",
                        help="what each member's own export rule tests")
    parser.add_argument("--stagger", type=float, default=0,
                        help="members first call over so many seconds")
    parser.add_argument("--check-one-in", type=int, default=1, metavar="N",
                        help="other members discard their input, which takes less processor time")
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS[:3])
    parser.set_defaults(run=run)


def kestrel_config(exchange: Exchange, export: str) -> str:
    text = f"""[rpki]\ncaches = ["{ENDPOINT[0]}:{ENDPOINT[1]}"]
        [group.member]\nrelationship = "route-server-client"\npassive = true
        internet_baseline = true\nmax_prefixes = 500000\nimport = "from-members"
        [[policy.from-members]]\nif.rpki = "invalid"\nthen = "reject"\n"""
    for session in range(2 * exchange.members):
        member, ipv6 = divmod(session, 2)
        rule = EXPORT_RULES[export].format(asn=50000 + member, high=member // 256, low=member % 256)
        text += f"""[[neighbor]]\ngroup = "member"\naddress = "{address(member, ipv6)}"
            asn = {asn_of(member)}\nfamilies = "ipv{4 + 2 * ipv6}"
            allow_prefixes_file = "{exchange.folder}/{session}.json"
            allow_origins_file = "{exchange.folder}/{session}-origins.json"\n"""
        text += f"export = [{{ {rule} }}]\n" if rule else ""
    return text


def bird_session(folder: Path, session: int, hold: int) -> str:
    member, ipv6 = divmod(session, 2)
    asn, version, server = asn_of(member), 4 + 2 * ipv6, ROUTER_ASN
    origins = json.loads((folder / f"{session}-origins.json").read_text())["NN"]

    def is_named(first: int, middle: int) -> str:
        return (f"({server},{middle},{asn}) ~ bgp_large_community"
                + (f" || ({first},{asn}) ~ bgp_community" if asn < 65536 else ""))
    return f"""include "{folder}/{session}.bird";
        protocol bgp {{ local {ROUTER[ipv6]} as {server}; neighbor {address(member, ipv6)} as {asn};
          passive; rs client; enforce first as; hold time {hold}; error wait time 1, 1;
          ipv{version} {{ secondary; import table on;
            import where net ~ P{session} && bgp_path.last ~ {origins}
              && roa_check(r{version}) != ROA_INVALID;
            export filter {{ if {is_named(0, 0)} then reject;
              if (0,{server}) ~ bgp_community && !({is_named(server, 1)}) then reject;
              bgp_community.delete([(0,*),({server},*)]);
              bgp_large_community.delete([({server},*,*)]); accept; }}; }}; }}\n"""


def bird_config(exchange: Exchange, hold: int) -> str:
    return f"""ipv4 table master4 sorted; ipv6 table master6 sorted; roa4 table r4; roa6 table r6;
        protocol rpki {{ roa4 {{ table r4; }}; roa6 {{ table r6; }};
          remote {ENDPOINT[0]} port {ENDPOINT[1]}; }}\n""" + "".join(
        bird_session(exchange.folder, session, hold) for session in range(2 * exchange.members))


def sessions_of(members: Iterable[int]) -> list[int]:
    return [2 * member + ipv6 for member in members for ipv6 in (0, 1)]


class Day:
    """The last member sends the probes, and the one before it times them."""

    def __init__(self, rig: Rig, exchange: Exchange) -> None:
        self.rig, self.exchange, self.options = rig, exchange, rig.options
        self.members = range(exchange.members)
        self.checked = {*self.members[::self.options.check_one_in], self.members[-2]}
        self.down = set(self.members)
        self.revoked: set[Key] = set()  # atoms, each by its first prefix
        self.unlisted: set[tuple[int, Key]] = set()  # the same, for one member
        self.digests = list(map(int, rig.tell("digests", exchange.folder / "exported")))
        self.cache = Cache(rig.host, (exchange.folder / "rpki").read_bytes())
        for session in sessions_of(self.members):
            member, ipv6 = divmod(session, 2)
            rig.tell("add", FIRST_HOST + member, ipv6, 1 - ipv6, ipv6, asn_of(member),
                     self.options.hold, int(member in self.checked))

    def check(self) -> None:
        """Most clients get the same route for an atom, so only the others are worked out."""
        usual, exceptions = [0, 0], [0] * (2 * len(self.members))
        for keys, offers, _ in self.exchange.atoms:
            offers = [offer for offer in offers if offer.member not in self.down
                      and (offer.member, keys[0]) not in self.unlisted
                      and keys[0] not in self.revoked]

            def digest_for(client: int) -> int:
                for member, shunned, served, number in offers:
                    is_served = served is None or client in served
                    if is_served and client != member and client not in shunned:
                        return self.digests[number]
                return 0
            ipv6, common = keys[0] >> 63, digest_for(-1)
            usual[ipv6] += common
            for client in {one for offer in offers
                           for one in (offer.member, *offer.shunned, *(offer.served or ()))}:
                exceptions[2 * client + ipv6] += digest_for(client) - common
        self.rig.check({session: usual[session % 2] + exceptions[session]
                        for session in sessions_of(self.checked - self.down)})

    def bring_up(self, members: Iterable[int]) -> None:
        self.down.difference_update(members)
        self.rig.feed(sessions_of(members), self.exchange.folder)

    def take_down(self, members: Iterable[int]) -> None:
        self.down.update(members)
        self.rig.tell("close", *sessions_of(members))

    def call_in_turn(self) -> None:
        began, order = time.monotonic(), sorted(self.down)
        random.Random(2).shuffle(order)
        for place, member in enumerate(order):
            time.sleep(max(0, began + self.options.stagger * place / len(order) - time.monotonic()))
            self.bring_up([member])

    def load(self) -> None:
        self.rig.step("records", lambda: self.bring_up(self.members[-2:]))
        self.rig.probing = (2 * self.members[-1], 2 * self.members[-2])
        self.rig.step("load", self.call_in_turn if self.options.stagger
                      else lambda: self.bring_up(self.members[:-2]))
        self.check()

    def reload(self) -> None:
        reload = functools.partial(self.rig.command, "configure" if self.options.bird else "reload")
        self.rig.step("reload-unchanged", reload)
        gone: dict[int, set[Key]] = {member: set() for member in EDITED_MEMBERS}
        for atom in self.exchange.atoms[::20]:
            for member in gone.keys() & {offer.member for offer in atom.offers}:
                gone[member].update(atom.keys)
                self.unlisted.add((member, atom.keys[0]))
        for session, keys in self.exchange.edited_lists.items():
            self.exchange.write_list(session, sorted(set(keys) - gone[session // 2]))
        self.rig.step("reload-40-lists", reload)
        self.check()

    def rpki(self) -> None:
        for name, count in (("rpki-small", 50), ("rpki-large", 5000)):
            unsigned = [atom.keys for atom in self.exchange.atoms
                        if not atom.is_signed and atom.keys[0] not in self.revoked]
            chosen = random.Random(count).sample(unsigned, min(count, len(unsigned) // 4))
            self.revoked.update(keys[0] for keys in chosen)
            records = b"".join(roa(key, 13) for keys in chosen for key in keys)
            self.rig.step(name, lambda: self.cache.add(records))
        self.check()

    def drop(self) -> None:
        fifty = self.members[5:-2:(len(self.members) - 7) // 50][:50]
        for name, members in (("50", fifty), ("3-largest", self.members[:3])):
            self.rig.step(f"drop-{name}", lambda: self.take_down(members))
            self.check()
            self.rig.step(f"return-{name}", lambda: self.bring_up(members))
            self.check()

    def rules(self) -> None:
        """Every member gets another export rule."""
        export = "path" if self.options.export == "none" else "none"
        self.rig.host.write("router.conf",
                            self.rig.config_head() + kestrel_config(self.exchange, export))

        def reload() -> None:
            self.rig.command("reload")
            self.rig.command("wait", "settled")
        self.rig.step("rules", reload, probes_a_second=5)
        self.check()

    def churn(self) -> None:
        self.rig.step("churn", lambda: time.sleep(4), probes_a_second=1000)

    def queries(self) -> None:
        for words in ("--json show routes", "--json show neighbors", "show metrics", "plan",
                      f"--json show received {address(0)}", f"--json show advertised {address(9)}",
                      "explain 11.0.0.1", "dump mrt --received"):
            self.rig.step(words, lambda: self.rig.command(*words.split()))

    def stop(self) -> None:
        self.rig.tell("mark")
        self.rig.router.terminate()
        self.rig.router.wait()
        status = self.rig.status()
        report("stop", seconds=status.now, sent_gb=status.bytes / 1e9)


def run(options: argparse.Namespace) -> None:
    exchange = load_exchange(options.folder, options.members, options.prefixes)
    with make_rig(options, options.members) as rig:
        day = Day(rig, exchange)
        rig.start(bird_config(exchange, options.hold) if options.bird
                  else kestrel_config(exchange, options.export))
        day.load()
        for step in options.steps:
            getattr(day, step)()
