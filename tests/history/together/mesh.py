"""A design's real daemons, each on a host of its own."""

import json
import signal
import subprocess
from pathlib import Path

from harness.crowd import Crowd
from harness.network import Network
from harness.packets import forward_packets, serve
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.router import Router
from harness.upgrades import Upgradable

from .design import Design, End, Node
from .oracle import PREFERENCES, State
from .scripts import Script

CROWD = 30  # customers, which is enough for writer threads
# Each makes the daemons' files depart from the design, and the check must then fail.
PLANTS = {
    "leak": ('relationship = "provider"\npassive', 'relationship = "customer"\npassive'),
    "slow": ("[router]", "[router]\nhold_time = 40"),
    "reset": ("[router]", "[router]\nhold_time = 3"),
    "specifics": ("hide_specifics = true", ""),
    "standby": ("unless_learned", "while_learned"),
    "default": ('"while-provider"', "false"),
    "word": ("103:PEER", "103:1"),
    "filters": ("install = true", "install = false"),
}


class Daemon(Upgradable):
    text = ""

    def write_config(self) -> Path:
        return self.host.write("kestrel.toml", self.text)

    def install_program(self, program: Path) -> None:
        draft = self.program.with_suffix(".new")
        draft.symlink_to(program)
        draft.replace(self.program)


class Mesh:
    def __init__(self, network: Network, design: Design, released: Path | None,
                 plant: str | None) -> None:
        self.design, self.released, self._plant = design, released, plant
        self.state = State()
        self.daemons: dict[int, Daemon] = {}
        self.scripts: dict[int, Script] = {}
        self.speakers: list[Router] = []
        for node in design.nodes:
            if node.is_kestrel:
                self.daemons[node.number] = Daemon(network, node.asn)
            elif node.make == "script":
                self.scripts[node.number] = Script(network, node)
            self.speakers.append(self.daemons.get(node.number) or self.scripts.get(node.number)
                                 or Router(network, node.asn))
            forward_packets(self.speakers[-1].host)
        self.hub = next(node for node in design.routers if node.has_crowd)
        self.crowd = Crowd(network, self.daemons[self.hub.number])
        for _ in range(CROWD):
            self.crowd.add("customer")
        for script in self.scripts.values():
            script.host.ip(f"route add default via {self.speakers[script.end.neighbor].address}")
            for block in script.node.offers:
                if block.covers:
                    for last in (7, 8):
                        serve(script.host, block.covers[0].address(last), str(script.node.number))

    def process_of(self, node: Node) -> subprocess.Popen[bytes]:
        return self.speakers[node.number].host.processes[-1]

    def start(self, node: Node) -> None:
        if daemon := self.daemons.get(node.number):
            if node.make == "released" and self.released:
                daemon.install_program(self.released)
            self.configure(node)
            daemon.start()
            self.state.withdrawn |= {(node.number, block) for block in node.offers if block.covers}
        else:
            start_bird(self.speakers[node.number].host, self._bird_file(node))

    def signal(self, node: Node, number: signal.Signals) -> None:
        self.process_of(node).send_signal(number)
        if number == signal.SIGKILL:
            self.process_of(node).wait()

    def call_crowd(self) -> None:
        up = {neighbor["address"] for neighbor
              in self.daemons[self.hub.number].query("show", "neighbors")
              if neighbor["state"] == "established"}
        self.crowd.connect(place for place, member in enumerate(self.crowd.members)
                           if member["address"] not in up)

    def configure(self, node: Node) -> None:
        daemon = self.daemons[node.number]
        own = [block.prefixes[0] for block in node.offers if not block.covers]
        text = "[router]\n" + _keys({**daemon.settings, "originate": own}) + "[fib]\n"
        if node.make == "kestrel":
            text += "[flowspec]\ninstall = true\n"
        if node.aggregate:
            prefix = node.aggregate[0].prefixes[0]
            text += (f'[[originate]]\nprefixes = "{prefix}"\nwhile_learned = "{prefix} le 32"\n'
                     "hide_specifics = true\n")
        if node.standby:
            prefix, watched = (block.prefixes[0] for block in node.standby)
            text += f'[[originate]]\nprefixes = "{prefix}"\nunless_learned = "{watched}"\n'
        text += "".join(self._neighbor(node, end) for end in node.ends.values())
        for member in daemon.neighbors:
            text += f'[[neighbor]]\n{_keys(member)}export = [{{ add_communities = "103:PEER" }}]\n'
        daemon.text = text.replace(*PLANTS[self._plant]) if self._plant else text

    def _neighbor(self, node: Node, end: End) -> str:
        other = self.design.nodes[end.neighbor]
        is_internal, is_script = end.relationship == "internal", other.make == "script"
        keys = {"address": self.speakers[end.neighbor].address, "asn": other.asn,
                "relationship": not is_internal and end.relationship, "passive": is_script,
                "max_prefixes": 100_000, "flowspec": end.flowspec,
                "add_path": end.add_path and "both", "default_route": end.default_route,
                "reflector_client": is_internal and is_script}
        text = "[[neighbor]]\n" + _keys({key: value for key, value in keys.items() if value})
        for key, both in (("import", end.imports), ("export", end.exports)):
            if rules := both[node.number in self.state.swapped]:
                text += f"{key} = [{', '.join(f'{{ {rule.text} }}' for rule in rules)}]\n"
        return text

    def _bird_file(self, node: Node) -> str:
        host = self.speakers[node.number].host
        text = "".join(f"protocol static {{ ipv4; route {block.prefixes[0]} unreachable; }}\n"
                       for block in node.offers)
        text += "protocol kernel { ipv4 { export all; }; }\n"
        for end in node.ends.values():
            exports = ("all" if end.relationship == "customer"
                       else "where source = RTS_STATIC || bgp_local_pref = 300")
            ipv4, ipv6 = (
                f"import filter {{ bgp_local_pref = {PREFERENCES[end.relationship]}; accept; }}; "
                f"export {exports}; next hop self; next hop address {host.address(version)};"
                for version in (4, 6))
            neighbor = self.speakers[end.neighbor]
            text += bird_session(node.asn, neighbor.address, neighbor.asn,
                                 f"direct; graceful restart off; {QUICK_RETRIES}",
                                 ipv4=ipv4, ipv6=ipv6)
        return bird_config(host, text)


def _keys(keys: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
