"""Compares a mesh that has had time to settle with the oracle."""

import collections
from collections.abc import Iterator
from concurrent.futures import Executor
from json import loads

from harness.kernel import gateway_to, kernel_prefixes
from harness.packets import who_answers
from harness.waiting import difference

from .design import Block, Node
from .mesh import Mesh
from .oracle import Stable, Table, passed
from .scripts import Script, Seen

DEFAULTS = {4: "0.0.0.0/0", 6: "::/0"}
# These look back over a minute or more.
PAST_FINDINGS = {"flapping_session", "oscillating_prefix"}


def _differences(what: str, found: object, expected: object) -> Iterator[str]:
    if found != expected:
        yield f"{what}: {difference(found, expected)}"


class Checkpoint:
    def __init__(self, mesh: Mesh, threads: Executor) -> None:
        self._mesh, self._threads = mesh, threads
        self._stable = Stable(mesh.design, mesh.state)
        self.counts: collections.Counter[str] = collections.Counter()

    def objections(self) -> list[str]:
        """Those of the first stage that has any, since the later stages cost more."""
        self.counts.clear()
        present = [node for node in self._mesh.design.nodes
                   if node.number not in self._mesh.state.absent]
        kestrels = [node for node in present if node.is_kestrel]
        scripts = [node for node in present if node.make == "script"]
        for stage, nodes in ((self._summary, kestrels), (self._held, scripts),
                             (self._tables, kestrels), (self._packets, scripts),
                             (self._doctor, kestrels)):
            found = [f"node {node.number}: {text}"
                     for node, texts in zip(nodes, self._threads.map(list, map(stage, nodes)))
                     for text in texts]
            if found:
                return found
        return []

    def _summary(self, node: Node) -> Iterator[str]:
        daemon = self._mesh.daemons[node.number]
        for _ in range(5):  # it may be busy with a keepalive
            answer = daemon.attempt("--json", "show", "summary")
            if answer.returncode != 0:
                yield f"show summary: {answer.stderr}"
                return
            if (summary := loads(answer.stdout))["settled"]:
                break
        sessions = len(daemon.neighbors) + sum(
            self._mesh.state.is_up(node.number, other) for other in node.ends)
        if node.has_crowd and summary["established"] < sessions:
            self._mesh.call_crowd()
        yield from _differences(
            "its summary", {key: summary.get(key, 0) for key in ("settled", "established",
                                                                 "poor_links")},
            {"settled": True, "established": sessions, "poor_links": 0})

    def _held(self, node: Node) -> Iterator[str]:
        script = self._mesh.scripts[node.number]
        if script.end.add_path:
            yield from self._paths_held(script)
            return
        router = self._mesh.design.nodes[script.end.neighbor]
        expected: dict[str, object] = {
            prefix: Seen.of(route, block.tail(index)) for block in self._mesh.design.blocks
            for route in self._stable.offers(node, block)
            for index, prefix in enumerate(block.prefixes)}
        default = router.ends[node.number].default_route
        for version, prefix in DEFAULTS.items():
            if default and router.number not in self._mesh.state.absent and (
                    default is True or self._stable.has_provider(router, version)):
                expected[prefix] = "generated"
                self.counts["default routes"] += 1
        self.counts["routes at neighbors"] += len(expected)
        if router.number not in self._mesh.state.absent:  # a script has no hold timer
            yield from _differences("what it holds", {
                name: "generated" if name in DEFAULTS.values() else route
                for name, route in script.held.copy().items()}, expected)

    def _paths_held(self, script: Script) -> Iterator[str]:
        """A reflector's client gets the best route, at least two, and none that is not offered."""
        router = self._mesh.design.nodes[script.end.neighbor]
        if router.number in self._mesh.state.absent:
            return
        held = collections.defaultdict(list)
        for name, seen in script.held.copy().items():
            held[name.partition("#")[0]].append(seen)
        for block in self._mesh.design.blocks:
            best = self._stable.best[router.number].get(block)
            offers = {best, *([] if block.covers else self._stable.offers(router, block))}
            routes = [route for offer in offers if offer
                      and (route := passed(block, offer, router, script.node, (False, False)))]
            for index, prefix in enumerate(block.prefixes):
                paths, tail = held.pop(prefix, []), block.tail(index)
                self.counts["ADD-PATH paths"] += len(paths)
                least = 1 if best and best.via is None else min(2, len(routes))
                if (len(paths) < least or not set(paths) <= {Seen.of(one, tail) for one in routes}
                        or best and Seen.of(best, tail) not in paths):
                    yield f"its paths to {prefix} are {paths}, of the offers {routes}"
                    break
        yield from _differences("its other prefixes", dict(held), {})

    def _tables(self, node: Node) -> Iterator[str]:
        daemon, best = self._mesh.daemons[node.number], self._stable.best[node.number]
        address: dict[int | None, str] = {end: self._mesh.speakers[end].address
                                          for end in node.ends}
        expected = {prefix: (route.path + block.tail(index), address.get(route.via))
                    for block, route in best.items() if not block.covers
                    for index, prefix in enumerate(block.prefixes)}
        yield from _differences("its table", {
            route["prefix"]: (tuple(route["as_path"]), route["neighbor"])
            for route in daemon.query("show", "routes")
            if route["neighbor"] or route["prefix"] not in DEFAULTS.values()}, expected)
        yield from _differences("its kernel", kernel_prefixes(daemon.host), set(expected))
        for block, route in best.items():
            if route.via is not None and block.prefixes[0].endswith("/24"):
                yield from _differences(f"its kernel's way to {block.prefixes[0]}",
                                        gateway_to(daemon.host, block.address(1)),
                                        address[route.via])
        if node.make == "kestrel":
            rules = {f"destination {block.prefixes[0]}" for block in best if block.covers}
            self.counts["FlowSpec rules installed"] += len(rules)
            yield from _differences("its FlowSpec rules", {
                rule["match"] for rule in daemon.query("show", "filters") if rule["installed"]},
                rules)
        for name, condition in (("aggregates", node.aggregate), ("standby routes", node.standby)):
            if condition:
                self.counts[f"{name} {'on' if condition[0] in best else 'off'}"] += 1

    def _packets(self, node: Node) -> Iterator[str]:
        """To each rule's destination, and to the address beside it."""
        script = self._mesh.scripts[node.number]
        if node.offers or script.end.neighbor in self._mesh.state.absent:
            return
        for rule in self._mesh.design.blocks:
            if rule.covers and rule.prefixes[0].startswith("2"):
                for last in (7, 8):
                    expected = self._destination(script.end.neighbor, rule, is_filtered=last == 7)
                    self.counts["packets delivered" if expected else "packets dropped"] += 1
                    target = rule.covers[0].address(last)
                    yield from _differences(f"the node that answers for {target}",
                                            who_answers(script.host, target), expected)

    def _destination(self, number: int, rule: Block, is_filtered: bool) -> str | None:
        while number not in self._mesh.scripts:
            table: Table = self._stable.best[number]
            via = next((table[block].via for block in rule.covers if block in table), None)
            if via is None or (is_filtered and rule in table):
                return None
            number = via
        return str(number)

    def _doctor(self, node: Node) -> Iterator[str]:
        if node.make != "kestrel":
            return
        answer = self._mesh.daemons[node.number].attempt("--json", "doctor")
        findings = [loads(line) for line in answer.stdout.splitlines()]
        expected = {("session_down", self._mesh.speakers[other].address) for other in node.ends
                    if not self._mesh.state.is_up(node.number, other)}
        self.counts["sessions that doctor names"] += len(expected)
        self.counts["routers that doctor finds healthy"] += not findings
        yield from _differences("doctor's status", answer.returncode, int(bool(findings)))
        yield from _differences("doctor", {(one["code"], one["neighbor"]) for one in findings
                                           if one["code"] not in PAST_FINDINGS}, expected)
