"""What an exchange's operator has: a member export, a routing registry, and kestrel-members."""

import contextlib
import json
import socket
import subprocess
import threading
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from .network import Host
from .paths import BUILD
from .router import ip_version

KESTREL_MEMBERS = BUILD / "bin" / "kestrel-members"


def member(asn: int, *addresses: str, name: str = "", **details: object) -> dict[str, object]:
    """An entry of the export's member_list, with a connection for each address."""
    return {"asnum": asn, "name": name, "connection_list": [
        {"ixp_id": 1, "state": "active", "vlan_list": [{
            "vlan_id": 10,
            f"ipv{ip_version(address)}": {"address": address, "routeserver": True, **details}}]}
        for address in addresses]}


class Registry:
    """As much of IRRd as the real bgpq4 needs, on a host's loopback."""

    def __init__(self, host: Host, routes: Mapping[int, list[str]],
                 sets: Mapping[str, list[int]] | None = None) -> None:
        self.host = host
        self.routes = dict(routes)  # by origin
        self.sets = dict(sets or {})
        self.route_sets: dict[str, list[str]] = {}  # of prefixes and other route sets
        self.refused: set[int] = set()  # a query for one of these origins gets an error
        self.failing: set[int] = set()  # a query for one of these origins ends the connection
        with host.entered():
            self._listener = host.cleanup.enter_context(socket.create_server(("127.0.0.1", 43)))
        host.cleanup.callback(self._listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._serve, daemon=True).start()

    def convert(self, export: Path, *options: str | Path) -> subprocess.CompletedProcess[str]:
        """Runs kestrel-members into the host's folder members/."""
        return self.host.attempt(KESTREL_MEMBERS, export, self.host.folder / "members",
                                 "--bgpq4", "bgpq4 -p -h 127.0.0.1", *options)

    def _serve(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                connection = self._listener.accept()[0]
                with connection, connection.makefile() as lines, contextlib.suppress(OSError):
                    for line in map(str.strip, lines):
                        if (answer := self._answer(line)) is None:
                            break
                        connection.sendall(answer.encode())

    def _members_of(self, name: str, is_recursive: bool) -> list[str]:
        words = [f"AS{asn}" for asn in self.sets.get(name, [])]
        for word in self.route_sets.get(name, []):
            words += self._members_of(word, True) if is_recursive and "/" not in word else [word]
        return words

    def _answer(self, query: str) -> str | None:
        if query == "!!":
            return ""
        if query == "!q":
            return None
        if query == "!s-lc":
            words = ["RIPE"]
        elif query.startswith("!i"):
            words = self._members_of(query[2:].removesuffix(",1"), query.endswith(",1"))
        elif query.startswith(("!gas", "!6as")):
            if int(query[4:]) in self.failing:
                return None
            if int(query[4:]) in self.refused:
                return "F the database is away\n"
            words = [prefix for prefix in self.routes.get(int(query[4:]), [])
                     if (ip_version(prefix) == 6) == (query[1] == "6")]
        else:
            return "C\n"
        text = " ".join(words) + "\n"
        return f"A{len(text)}\n{text}C\n" if words else "D\n"


def export_of(registry: Registry, *members: object) -> Path:
    return registry.host.write("export.json", json.dumps({"member_list": members}))


def written(registry: Registry) -> dict[str, dict[str, Any]]:
    text = (registry.host.folder / "members" / "members.toml").read_text(encoding="utf-8")
    return {neighbor["address"]: neighbor for neighbor in tomllib.loads(text)["neighbor"]}


def listed(registry: Registry, name: str) -> list[Any]:
    return list(json.loads((registry.host.folder / "members" / name).read_text())["NN"])
