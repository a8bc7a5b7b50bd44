"""The router's configuration, for each make. expectation.cpp has the same rules."""

import argparse
from dataclasses import dataclass
from pathlib import Path

from exchange.rig import ROUTER, address

ROUTER_ASN = 699999


@dataclass
class Plan:
    """Sessions are numbered: first the feeds, then the clients, and then the prober."""

    options: argparse.Namespace
    folder: Path
    edition: int = 0  # of the export rules
    is_first_feed_demoted: bool = False

    @property
    def prober(self) -> int:
        return int(self.options.feeds + self.options.clients)

    @property
    def receivers(self) -> range:
        return range(0 if self.options.kind == "server" else self.options.feeds, self.prober)

    def asn(self, session: int) -> int:
        return ROUTER_ASN if self.options.kind == "reflector" else 700000 + session

    def refused_as(self, session: int) -> int:
        return 3000 + (session + 1000 * self.edition) % 2000


def export_rule(plan: Plan, session: int) -> str:
    number = session + 1000 * plan.edition
    match plan.options.rules:
        case "filter":
            return f'if.path_contains = {plan.refused_as(session)}, then = "reject"'
        case "prefix":
            blocks = [f"2a01:{block:x}::/32 le 128" if plan.options.ipv6
                      else f"{block >> 8}.{block & 255}.0.0/16 le 32"
                      for block in range(number % 1021, 224 << 8, 1021) if block != 0xC612]
            return f'if.prefix = {blocks}, then = "reject"'
        case "community":
            community = f"{1000 + number % 4}:{100 * (number // 4 % 8) + number // 32 % 20}"
            return f'if.community = "{community}", then = "reject"'
    return f'add_communities = ["{64000 + plan.edition}:{session}"]'


def kestrel_neighbor(plan: Plan, session: int) -> list[str]:
    options, receives = plan.options, session in plan.receivers
    is_feed = session < options.feeds
    lines = ["[[neighbor]]", f'address = "{address(session)}"', f"asn = {plan.asn(session)}",
             "passive = true", "bfd = false"]
    if not options.ipv6:
        lines.append('families = "ipv4"')
    if options.kind == "reflector":
        lines.append("reflector_client = true")
    elif options.kind == "server":
        lines += ['relationship = "route-server-client"', "max_prefixes = 2000000",
                  *[f'next_hops = ["{address(session, 1)}"]'] * options.ipv6]
    else:
        kind = "customer" if receives else "feed" if options.collector and is_feed else "provider"
        lines.append(f'relationship = "{kind}"')
    rules = ['{ if.rpki = "invalid", then = "reject" }'] * (is_feed and "rpki" in options.steps)
    rules += ["{ set_preference = 50 }"] * (session == 0 and plan.is_first_feed_demoted)
    if rules:
        lines.append(f"import = [{', '.join(rules)}]")
    if receives and options.add_path:
        lines.append('add_path = "send"')
    if receives and options.rules != "none":
        lines.append(f"export = [{{ {export_rule(plan, session)} }}]")
    return lines


def kestrel(plan: Plan) -> list[str]:
    lines = ["[router]", f"asn = {ROUTER_ASN}", f'id = "{ROUTER[0]}"',
             f'control = "{plan.folder}/control"', 'listen = ["0.0.0.0:179"]']
    if plan.options.hold:
        lines.append(f"hold_time = {plan.options.hold}")
    if plan.options.fib:
        lines.append("[fib]")
    if "rpki" in plan.options.steps:
        lines += ["[rpki]", f'file = "{plan.folder}/roas.json"']
    return lines + [line for one in range(plan.prober + 1) for line in kestrel_neighbor(plan, one)]


def bird(plan: Plan) -> list[str]:
    kind = plan.options.kind
    lines = [f"thread group worker {{ threads {plan.options.bird_threads}; default; }}",
             f"log stderr {{ error, fatal, bug }}; router id {ROUTER[0]}; protocol device {{}}",
             "ipv4 table master4 sorted;" * (kind == "server")]
    role = {"reflector": "rr client; direct;", "server": "rs client;", "transit": ""}[kind]
    for session in range(plan.prober + 1):
        rule = {"none": "all", "filter": f"where bgp_path !~ [{plan.refused_as(session)}]",
                "tag": f"filter {{ bgp_community.add((64000,{session})); accept; }}",
                }[plan.options.rules]
        if session not in plan.receivers:
            rule = "all" if kind == "reflector" else "none"
        lines.append(f"""protocol bgp {{ local {ROUTER[0]} as {ROUTER_ASN}; passive; {role}
            neighbor {address(session)} as {plan.asn(session)}; error wait time 1, 1;
            ipv4 {{ import all; export {rule}; {'secondary;' * (kind == 'server')} }}; }}""")
    return lines


def frr(plan: Plan) -> list[str]:
    is_reflector, rules = plan.options.kind == "reflector", plan.options.rules
    lines = ["log stdout errors", "bgp input-queue-limit 4294967295", "route-map NONE deny 1",
             "exit"]
    for one in plan.receivers:
        if rules == "tag":
            lines += [f"route-map R{one} permit 1", f"set community 64000:{one} additive", "exit"]
        elif rules == "filter":
            lines += [f"bgp as-path access-list A{one} permit _{plan.refused_as(one)}_",
                      f"route-map R{one} deny 1", f"match as-path A{one}", "exit",
                      f"route-map R{one} permit 2", "exit"]
    lines += [f"router bgp {ROUTER_ASN}", f"bgp router-id {ROUTER[0]}",
              "no bgp ebgp-requires-policy", "coalesce-time 0", "bgp bestpath compare-routerid"]
    for one in range(plan.prober + 1):
        settings = [f"remote-as {plan.asn(one)}", "passive"]
        settings += ["disable-connected-check"] * (not is_reflector)
        lines += [f"neighbor {address(one)} {setting}" for setting in settings]
    lines.append("address-family ipv4 unicast")
    for one in range(plan.prober + 1):
        if is_reflector:
            lines.append(f"neighbor {address(one)} route-reflector-client")
        elif one not in plan.receivers:
            lines.append(f"neighbor {address(one)} route-map NONE out")
        elif rules != "none":
            lines.append(f"neighbor {address(one)} route-map R{one} out")
    return lines
