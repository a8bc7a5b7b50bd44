#!/usr/bin/python3
"""Writes a route server's neighbors from an IX-F member export and bgpq4."""

import argparse
import ipaddress
import json
import re
import shlex
import subprocess
import sys
import tomllib
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Address = ipaddress.IPv4Address | ipaddress.IPv6Address

LONGEST_DESCRIPTION = 255
LONGEST_PREFIX = {4: 24, 6: 48}
QUERY_SECONDS = 600
QUERIES_AT_ONCE = 4
STATES_IN_SERVICE = ("active", "connected", "operational")
# Members type these themselves, and they end up on bgpq4's command line.
SET_NAME = re.compile(r"(?:\w[\w-]*::)?(?:AS\d+|[AR]S-[\w-]+)(?::(?:AS\d+|[AR]S-[\w-]+))*", re.A)


class BadInput(Exception):
    pass


def warn(text: str) -> None:
    print(f"kestrel-members: {text}", file=sys.stderr)


@dataclass
class Node:
    """An object of the export, which knows where it is for the sake of errors."""

    fields: Any
    place: str

    def __post_init__(self) -> None:
        if not isinstance(self.fields, dict):
            raise BadInput(f"{self.place} must be an object, not {ascii(self.fields):.60}")

    def find(self, key: str, kind: type[T]) -> T | None:
        value = self.fields.get(key)
        if value is None or type(value) is kind:
            return value
        wanted = {int: "a whole number", str: "a string", bool: "true or false", list: "a list",
                  dict: "an object"}[kind]
        raise BadInput(f"{self.place}: {key} must be {wanted}, not {ascii(value):.60}")

    def need(self, key: str, kind: type[T]) -> T:
        value = self.find(key, kind)
        if value is None:
            raise BadInput(f"{self.place} has no {key}")
        return value

    def each(self, key: str) -> Iterator["Node"]:
        for index, item in enumerate(self.find(key, list) or []):
            yield Node(item, f"{self.place}, {key}[{index}]")


@dataclass
class Port:
    """One address of a member. Only this part of the export is checked in full."""

    asn: int
    name: str
    ixp: int | None
    vlan: int | None
    version: int
    details: Node

    def address(self) -> Address:
        text = self.details.need("address", str).strip()
        try:
            address = ipaddress.ip_address(text)
            if address.version == self.version and "%" not in text:
                return address
        except ValueError:
            pass
        raise BadInput(f"{self.details.place}: {text!a:.60} is no IPv{self.version} address")

    def is_client(self) -> bool:
        services = [service.find("type", str) for service in self.details.each("services")]
        return bool(self.details.find("routeserver", bool)) and "ixrouteserver" not in services


@dataclass
class Member:
    """What one AS has in one family."""

    asn: int
    version: int
    ports: dict[Address, Port] = field(default_factory=dict)

    def clients(self) -> dict[Address, Port]:
        return {address: port for address, port in sorted(self.ports.items()) if port.is_client()}

    def list_file(self, kind: str) -> str:
        return f"lists/AS{self.asn}-ipv{self.version}-{kind}.json"

    def irr_objects(self) -> list[str]:
        names = {f"AS{self.asn}"}
        for port in self.clients().values():
            for word in (port.details.find("as_macro", str) or "").replace(",", " ").split():
                name = "::".join(reversed(word.upper().split("@")))  # AS-X@RIPE is RIPE::AS-X
                if not SET_NAME.fullmatch(name):
                    raise BadInput(f"its as_macro {word!a:.60} is no name of a set")
                names.add(name)
        return sorted(names)


def read_ports(path: Path) -> Iterator[Port]:
    try:
        export = Node(json.loads(path.read_bytes()), str(path))
    except (ValueError, RecursionError) as error:
        raise BadInput(f"{path} is no valid JSON: {error}") from error
    export.need("member_list", list)
    for member in export.each("member_list"):
        asn = member.need("asnum", int)
        if not 0 < asn < 2**32:
            raise BadInput(f"{member.place}: {asn} is no AS number")
        member.place = f"{path}: AS{asn}"
        if member.find("member_type", str) == "routeserver":
            continue
        for connection in member.each("connection_list"):
            state = connection.find("state", str) or "active"
            if state.strip().lower() not in STATES_IN_SERVICE:
                warn(f"AS{asn}: left out a connection whose state is {state!a:.60}")
                continue
            for vlan in connection.each("vlan_list"):
                for version in (4, 6):
                    if details := vlan.find(f"ipv{version}", dict):
                        yield Port(asn, member.find("name", str) or "",
                                   connection.find("ixp_id", int), vlan.find("vlan_id", int),
                                   version, Node(details, f"{vlan.place}, ipv{version}"))


def read_members(path: Path, ixp: int | None, vlan: int | None) -> list[Member]:
    ports = [port for port in read_ports(path)
             if ixp in (None, port.ixp) and vlan in (None, port.vlan)]
    networks = {(port.ixp, port.vlan) for port in ports if port.is_client()}
    if not networks:
        raise BadInput(f'{path} has no address with "routeserver": true'
                       + ("" if ixp is None and vlan is None else " in the chosen network"))
    if len(networks) > 1:
        choices = sorted(f"--ixp {ixp} --vlan {vlan}" for ixp, vlan in networks)
        raise BadInput(f"{path} has clients in several networks; choose {', or '.join(choices)}")
    members: dict[tuple[int, int], Member] = {}
    owners: dict[Address, int] = {}
    for port in ports:
        if (port.ixp, port.vlan) not in networks:
            continue
        if not port.is_client() and not port.details.find("address", str):
            continue
        address = port.address()
        if owners.setdefault(address, port.asn) != port.asn:
            raise BadInput(f"{path}: both AS{owners[address]} and AS{port.asn} have {address}")
        member = members.setdefault((port.asn, port.version), Member(port.asn, port.version))
        if port.is_client() or address not in member.ports:
            member.ports[address] = port
    return [member for _, member in sorted(members.items()) if member.clients()]


def read_overrides(path: Path, members: list[Member]) -> dict[str, dict[str, object]]:
    try:
        tables = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except ValueError as error:
        raise BadInput(f"{path} is no valid TOML: {error}") from error
    known = {f"AS{member.asn}" for member in members}
    known |= {str(address) for member in members for address in member.clients()}
    overrides: dict[str, dict[str, object]] = {}
    for title, keys in tables.items():
        try:
            name = title.upper() if re.fullmatch(r"(?i)AS\d+", title) else \
                str(ipaddress.ip_address(title))
        except ValueError as error:
            raise BadInput(f'{path}: {title!a} must be like [AS64511] or ["192.0.2.1"]') from error
        for key, value in Node(keys, f"{path}: {name}").fields.items():
            items = value if isinstance(value, list) else [value]
            if not all(isinstance(item, str | int) for item in items):
                raise BadInput(f"{path}: {name}: {key!a} must be a plain value, or a list of them")
        if name not in known:
            warn(f"{path}: {name} is no client")
        overrides.setdefault(name, {}).update(keys)
    return overrides


def replace_file(path: Path, content: bytes) -> None:
    """In one step, so that a reload never reads half of it."""
    draft = path.with_name(f".{path.name}.new")
    draft.write_bytes(content)
    draft.replace(path)


def query(command: list[str]) -> bytes:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True,
                            timeout=QUERY_SECONDS)
    if result.returncode != 0:
        complaint = result.stderr.decode(errors="replace").strip()
        raise BadInput(f"{shlex.join(command)} failed: {complaint!a:.200}")
    try:
        json.loads(result.stdout)
    except ValueError as error:
        raise BadInput(f"{shlex.join(command)} printed no valid JSON: {error}") from error
    return result.stdout


def fetch_lists(member: Member, options: argparse.Namespace) -> bool:
    """False if the member is left without lists. One member's trouble stops no other's update."""
    command = [*options.bgpq4, f"-{member.version}", "-j"]
    longer = ["-R", str(LONGEST_PREFIX[member.version])] if options.more_specifics else []
    try:
        objects = member.irr_objects()
        lists = {"prefixes": query([*command, "-A", *longer, *objects]),
                 "origins": query([*command, "-t", *objects])}
    except (BadInput, subprocess.TimeoutExpired) as error:
        kept = not missing_lists(member, options.folder)
        outcome = "keeps its old lists" if kept else "is left out"
        warn(f"AS{member.asn} {outcome} for IPv{member.version}: {error}")
        return kept
    for kind, content in lists.items():
        replace_file(options.folder / member.list_file(kind), content)
    return True


def missing_lists(member: Member, folder: Path) -> list[Path]:
    paths = [folder / member.list_file(kind) for kind in ("prefixes", "origins")]
    return [path for path in paths if not path.is_file()]


def to_toml(value: object) -> str:
    # JSON's numbers, strings, booleans and arrays are also TOML's, which forbids only DEL besides.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


def neighbor_tables(member: Member, group: str,
                    overrides: Mapping[str, Mapping[str, object]]) -> Iterator[str]:
    clients = member.clients()
    for address, port in clients.items():
        name = port.name.replace("\0", "?").encode(errors="replace")
        limit = port.details.find("max_prefix", int)
        if limit and not 0 < limit < 2**32:
            raise BadInput(f"{port.details.place}: max_prefix cannot be {limit}")
        keys: dict[str, object] = {
            "group": group,
            "address": str(address),
            "asn": member.asn,
            "description": name[:LONGEST_DESCRIPTION].decode(errors="ignore"),
            "families": f"ipv{member.version}",
            "max_prefixes": limit,
            "allow_prefixes_file": member.list_file("prefixes"),
            "allow_origins_file": member.list_file("origins"),
            "next_hops": [str(other) for other in sorted(member.ports) if other not in clients],
        }
        keys = {key: value for key, value in keys.items() if value}
        keys |= {**overrides.get(f"AS{member.asn}", {}), **overrides.get(str(address), {})}
        yield "\n[[neighbor]]\n" + "".join(
            f"{key if key.isidentifier() else to_toml(key)} = {to_toml(value)}\n"
            for key, value in keys.items())


def convert(options: argparse.Namespace) -> None:
    members = read_members(options.export, options.ixp, options.vlan)
    overrides = read_overrides(options.overrides, members) if options.overrides else {}
    # Before any list changes, since it can find more errors.
    tables = [list(neighbor_tables(member, options.group, overrides)) for member in members]
    if options.no_fetch:
        missing = [path for member in members for path in missing_lists(member, options.folder)]
        if missing:
            raise BadInput(f"{missing[0]} is missing ({len(missing)} in all)")
    else:
        (options.folder / "lists").mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(QUERIES_AT_ONCE) as pool:
            listed = pool.map(lambda member: fetch_lists(member, options), members)
            tables = [own for own, has_lists in zip(tables, listed) if has_lists]
        if not tables:
            raise BadInput("no member has its lists")
    neighbors = [table for own in tables for table in own]
    target = options.folder / "members.toml"
    heading = "# Written by kestrel-members, whose next run replaces it.\n"
    replace_file(target, "".join([heading, *neighbors]).encode())
    print(f"{target}: {len(neighbors)} sessions")


def main() -> int:
    parser = argparse.ArgumentParser(prog="kestrel-members", description=__doc__,
                                     usage="%(prog)s [options] export folder")
    parser.add_argument("export", type=Path, help="the IX-F member export, in JSON")
    parser.add_argument("folder", type=Path, help="where members.toml and lists/ are written")
    parser.add_argument("--ixp", type=int, metavar="ID", help="the ixp_id, if there are several")
    parser.add_argument("--vlan", type=int, metavar="ID", help="the vlan_id, if there are several")
    parser.add_argument("--group", default="member", metavar="NAME",
                        help="the neighbors' group in the main file (default: member)")
    parser.add_argument("--overrides", type=Path, metavar="FILE",
                        help="a TOML file of neighbor keys for single members")
    parser.add_argument("--bgpq4", type=shlex.split, default="bgpq4", metavar="COMMAND",
                        help="bgpq4 with its options, such as 'bgpq4 -S RIPE,ARIN'")
    parser.add_argument("--more-specifics", action="store_true",
                        help="also allow the parts of registered prefixes, up to /24 and /48")
    parser.add_argument("--no-fetch", action="store_true",
                        help="use the lists that are in the folder, and do not run bgpq4")
    try:
        convert(parser.parse_args())
    except (BadInput, OSError) as error:
        warn(str(error))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
