#!/usr/bin/python3
"""Writes a route server's neighbors from an IX-F member export and bgpq4."""

import argparse
import contextlib
import fcntl
import functools
import ipaddress
import json
import operator
import os
import pwd
import re
import resource
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Address = ipaddress.IPv4Address | ipaddress.IPv6Address
Table = dict[str, Any]  # of TOML, or an entry of a prefix list

ACL = "system.posix_acl_access"
DEBUG_MESSAGE = re.compile(r"(?m)^DEBUG: .*\n(?:(?![\w ]+:).*\n)*")
DROPPED_RANGE = re.compile(r"parsed prefix-range (\S+)\^\d+ as (\d+)-0 \(maxlen: (\d+)\)")
GAPS_FILE = "gaps.json"
LONGEST_DESCRIPTION = 255
LONGEST_MACRO = 10_000  # far below what a command line can hold
LONGEST_PREFIX = {4: 24, 6: 48}
LONGEST_RESTART = 365 * 86_400
PASSWORD_KEYS = {"password", "password_file", "keys"}
QUERY_BYTES = 1 << 30  # for about four million prefixes
QUERY_SECONDS = 600
QUERIES_AT_ONCE = 4
RANGE = re.compile(r"parsed prefix-range \S+/(\d+)\^\S+ as \d+-(\d+)")
ROUTE_SET_BYTES = 200 << 20
SERVICE_FOLDER = Path("/etc/kestrel")
SERVICE_USER = "kestrel"
STATES_IN_SERVICE = ("active", "connected", "operational")
# Members type these themselves, and they end up on bgpq4's command line.
SET_NAME = re.compile(r"(?:\w[\w-]*::)?(?:AS\d+|[AR]S-[\w-]+)(?::(?:AS\d+|[AR]S-[\w-]+))*", re.A)


class BadInput(Exception):
    pass


class FailedQuery(BadInput):
    def __init__(self, text: str, trace: str) -> None:
        super().__init__(text)
        self.trace = trace


def warn(text: str) -> None:
    sys.stderr.write(f"kestrel-members: {text}\n")  # in one piece, as threads warn too


@dataclass
class Gap:
    """A list or an address that an object of the export lacks."""

    label: str  # its key and the object's position, such as "vlan_list in 2 of 3"
    description: str


def first_new_gap(gaps: list[Gap], usual: list[str]) -> Gap | None:
    """Objects move when others come or go, so positions count only while their number stays."""
    unmatched = Counter(usual) - Counter(gap.label for gap in gaps)
    for label in (Counter(gap.label for gap in gaps) - Counter(usual)).elements():
        key, count = label.split()[0], label.split()[4:]
        moved = [old for old in +unmatched if old.split()[0] == key and old.split()[4:] != count]
        if not moved:
            return next(gap for gap in gaps if gap.label == label)
        unmatched[moved[0]] -= 1
    return None


@dataclass
class Node:
    """An object of the export, which knows where it is for the sake of errors."""

    fields: Any
    place: str
    gaps: list[Gap] = field(default_factory=list)  # the lists that it lacks, or those within it
    position: str = ""  # in its own list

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

    def within(self, fields: Any, name: str, position: str = "") -> "Node":
        return Node(fields, f"{self.place}, {name}", self.gaps, position)

    def each(self, key: str, is_expected: bool = True) -> Iterator["Node"]:
        items = self.find(key, list)
        if items is None and is_expected:
            self.gaps.append(Gap(key + self.position, f"{self.place} has no {key}"))
        for index, item in enumerate(items or []):
            yield self.within(item, f"{key}[{index}]", f" in {index + 1} of {len(items or [])}")


@dataclass
class Port:
    """One address of a member."""

    asn: int
    name: str
    network: tuple[int | None, int | None]  # the ixp_id and the vlan_id
    address: Address
    is_client: bool
    sets: str = ""
    limit: int | None = None
    gap: str = ""  # the missing field for which it is no client


@dataclass
class Member:
    """What one AS has in one family."""

    asn: int
    version: int
    ports: dict[Address, Port] = field(default_factory=dict)
    is_new: bool = True  # then any lists in the folder are from an earlier membership

    def clients(self) -> dict[Address, Port]:
        return {address: port for address, port in sorted(self.ports.items()) if port.is_client}

    def list_file(self, kind: str) -> str:
        return f"lists/AS{self.asn}-ipv{self.version}-{kind}.json"

    def irr_objects(self) -> list[str]:
        names = {f"AS{self.asn}"}
        for port in self.clients().values():
            if len(port.sets) > LONGEST_MACRO:
                raise BadInput(f"its as_macro is too long: over {LONGEST_MACRO} characters")
            for word in port.sets.replace(",", " ").split():
                name = "::".join(reversed(word.upper().split("@")))  # AS-X@RIPE is RIPE::AS-X
                if not SET_NAME.fullmatch(name):
                    raise BadInput(f"its as_macro {word!a:.60} is no name of a set")
                bare = name.rpartition("::")[2]
                names.add(bare if is_asn(bare) else name)  # bgpq4 drops RIPE::AS64511
        return sorted(names)


def is_asn(name: str) -> bool:
    return re.fullmatch(r"(?ai)AS\d+", name) is not None


def is_asn_number(number: int) -> bool:
    return 0 < number < 2**32


def read_address(details: Node, version: int) -> Address:
    text = details.need("address", str).strip()
    with contextlib.suppress(ValueError):
        address = ipaddress.ip_address(text)
        # kestreld would take ::ffff:a.b.c.d for the IPv4 address, which may be another member's.
        is_mapped = isinstance(address, ipaddress.IPv6Address) and address.ipv4_mapped is not None
        if address.version == version and "%" not in text and not is_mapped:
            return address
    raise BadInput(f"{details.place}: {text!a:.60} is no IPv{version} address")


def read_port(asn: int, name: str, network: tuple[int | None, int | None], version: int,
              details: Node) -> Port | None:
    services = [service.find("type", str) for service in details.each("services", False)]
    uses_server = details.find("routeserver", bool)
    is_client = bool(uses_server) and "ixrouteserver" not in services
    if not is_client and not details.find("address", str):
        return None
    port = Port(asn, name, network, read_address(details, version), is_client)
    if uses_server is None:
        port.gap = f"{details.place} has no routeserver"
    if is_client:
        port.sets = details.find("as_macro", str) or ""
        port.limit = details.find("max_prefix", int)
        if port.limit and not 0 < port.limit < 2**32:
            raise BadInput(f"{details.place}: max_prefix cannot be {port.limit}")
    return port


def read_ports(member: Node, asn: int, options: argparse.Namespace) -> Iterator[Port]:
    if member.find("member_type", str) == "routeserver":
        return
    name = member.find("name", str) or ""
    for connection in member.each("connection_list"):
        state = connection.find("state", str) or "active"
        if state.strip().lower() not in STATES_IN_SERVICE:
            warn(f"AS{asn}: left out a connection whose state is {state!a:.60}")
            continue
        for vlan in connection.each("vlan_list"):
            network = connection.find("ixp_id", int), vlan.find("vlan_id", int)
            if any(None not in (chosen, given) and chosen != given
                   for chosen, given in zip((options.ixp, options.vlan), network)):
                continue
            ports = [read_port(asn, name, network, version, vlan.within(fields, f"ipv{version}"))
                     for version in (4, 6) if (fields := vlan.find(f"ipv{version}", dict))]
            if not any(ports):
                vlan.gaps.append(
                    Gap("address" + connection.position, f"{vlan.place} has no address"))
            yield from filter(None, ports)


def demand_ids(ports: list[Port], options: argparse.Namespace) -> None:
    """An export may do without an id, but not for some clients only."""
    needed = {key: index for index, (key, chosen)
              in enumerate([("ixp_id", options.ixp), ("vlan_id", options.vlan)])
              if chosen is not None
              or any(port.is_client and port.network[index] is not None for port in ports)}
    for port in ports:
        missing = [key for key, index in needed.items() if port.network[index] is None]
        if missing and port.is_client:
            port.is_client = False
            port.gap = (f"{options.export}: AS{port.asn} at {port.address} has no "
                        + " and no ".join(missing))
            warn(f"ignored an address: {port.gap}")


def lost_to_gaps(previous: list[Table], ports: list[Port],
                 new_gaps: Mapping[int, str]) -> dict[int, str]:
    """The ASes that would lose a session for lack of a field, and not by the export's word."""
    by_address = {(port.asn, str(port.address)): port
                  for port in sorted(ports, key=lambda port: port.is_client)}
    reasons = {}
    for session in previous:
        asn = session.get("asn", 0)
        port = by_address.get((asn, session.get("address", "")))
        if reason := port.gap if port else new_gaps.get(asn):
            reasons[asn] = reason
    return reasons


def has_fewer_sessions(asn: int, previous: list[Table], ports: list[Port]) -> bool:
    addresses = {port.address for port in ports if port.asn == asn and port.is_client}
    return len(addresses) < [session.get("asn") for session in previous].count(asn)


def addresses_in(entry: Any, options: argparse.Namespace) -> set[str] | None:
    """None if the entry does not say."""
    with contextlib.suppress(BadInput):
        node = Node(entry, "")
        addresses = {str(port.address) for port in read_ports(node, 0, options)}
        return None if node.gaps else addresses
    return None


def possible_owners(nameless: list[set[str] | None], missing: list[Table],
                    usual_gaps: Table) -> set[int]:
    """The ASes that seem to have left, but may be behind an entry without a valid AS number.

    `nameless` has the addresses of each such entry, and `missing` the sessions of those ASes.
    """
    blank = ["asnum"] * nameless.count(None)
    if missing and len(blank) > len(usual_gaps.get("AS0", [])):
        return {session.get("asn", 0) for session in missing}
    usual_gaps["AS0"] = blank
    return {session.get("asn", 0) for session in missing
            if any(session.get("address") in addresses for addresses in nameless if addresses)}


def read_export(options: argparse.Namespace, previous: list[Table],
                usual_gaps: Table) -> tuple[list[Port], set[int]]:
    """The ports, and the ASes whose entries are faulty. `previous` are the last run's sessions.

    `usual_gaps` says which lists each AS's entry has lacked at no cost, and is updated.
    """
    path = options.export
    try:
        export = Node(json.loads(path.read_bytes()), str(path))
    except (ValueError, RecursionError) as error:
        raise BadInput(f"{path} is no valid JSON: {error}") from error
    ports: list[Port] = []
    faulty: set[int] = set()
    nameless: list[set[str] | None] = []
    gaps: dict[int, list[Gap]] = {}
    for index, entry in enumerate(export.need("member_list", list)):
        asn = 0
        try:
            asn = Node(entry, f"{path}, member_list[{index}]").need("asnum", int)
            if not is_asn_number(asn):
                raise BadInput(f"{path}, member_list[{index}]: {asn} is no AS number")
            ports += read_ports(Node(entry, f"{path}: AS{asn}", gaps.setdefault(asn, [])),
                                asn, options)
        except BadInput as error:
            warn(f"ignored a member's entry: {error}")
            faulty.add(asn)
            if not is_asn_number(asn):
                nameless.append(addresses_in(entry, options))
    malformed = set(faulty)
    demand_ids(ports, options)
    new_gaps = {asn: gap.description for asn, each in gaps.items()
                if (gap := first_new_gap(each, usual_gaps.get(f"AS{asn}", [])))}
    if not (options.folder / GAPS_FILE).exists():  # then no gap is known to be new
        new_gaps = {asn: gap for asn, gap in new_gaps.items()
                    if has_fewer_sessions(asn, previous, ports)}
    for asn, reason in lost_to_gaps(previous, ports, new_gaps).items():
        if asn not in faulty:
            warn(f"ignored a member's entry: {reason}")
            faulty.add(asn)
    # A gap that leaves a member as many sessions is a move, if the next export has it too.
    usual_gaps |= {f"AS{asn}": [gap.label for gap in each] for asn, each in gaps.items()
                   if asn not in faulty
                   or (asn not in malformed and not has_fewer_sessions(asn, previous, ports))}
    missing = [session for session in previous if session.get("asn") not in gaps]
    return ports, faulty | possible_owners(nameless, missing, usual_gaps)


def read_members(options: argparse.Namespace, previous: list[Table],
                 usual_gaps: Table) -> tuple[list[Member], set[int]]:
    """The clients, and apart from them the ASes whose entries are faulty."""
    path = options.export
    ports, faulty = read_export(options, previous, usual_gaps)
    networks = {port.network for port in ports if port.is_client}
    if len(networks) > 1:
        choices = sorted(f"--ixp {ixp} --vlan {vlan}" for ixp, vlan in networks)
        raise BadInput(f"{path} has clients in several networks; choose {', or '.join(choices)}")
    members: dict[tuple[int, int], Member] = {}
    owners: dict[Address, int] = {}
    for port in ports:
        if port.network not in networks:
            continue
        address = port.address
        if owners.setdefault(address, port.asn) != port.asn:
            warn(f"ignored two members' entries: {path}: "
                 f"both AS{owners[address]} and AS{port.asn} have {address}")
            faulty |= {owners[address], port.asn}
        member = members.setdefault((port.asn, address.version), Member(port.asn, address.version))
        if port.is_client or address not in member.ports:
            member.ports[address] = port
    clients = [member for _, member in sorted(members.items())
               if member.clients() and member.asn not in faulty]
    served = {(session.get("asn"), ":" in str(session.get("address"))) for session in previous}
    for member in clients:
        member.is_new = (member.asn, member.version == 6) not in served
    if not clients:
        chosen = "" if options.ixp is None and options.vlan is None else " in the chosen network"
        raise BadInput(f'{path} has no address with "routeserver": true{chosen}'
                       + (", but in faulty entries" if faulty else ""))
    return clients, faulty


def read_toml(path: Path) -> Table:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except ValueError as error:
        raise BadInput(f"{path} is no valid TOML: {error}") from error


def read_overrides(path: Path, members: list[Member]) -> dict[str, Table]:
    known = {f"AS{member.asn}" for member in members}
    known |= {str(address) for member in members for address in member.clients()}
    overrides: dict[str, Table] = {}
    for title, keys in read_toml(path).items():
        try:
            name = title.upper() if is_asn(title) else str(ipaddress.ip_address(title))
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


@contextlib.contextmanager
def replacing(path: Path, content: str, secrets_from: Sequence[Path] = ()) -> Iterator[Path]:
    """Yields a draft, which then replaces the file in one step, so that no reload reads half."""
    draft = path.with_name(f".{path.name}.new")
    draft.unlink(missing_ok=True)
    try:
        draft.touch(0o600 if secrets_from else 0o666, exist_ok=False)
        with naming(path), draft.open("w", encoding="utf-8") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        if secrets_from:
            copy_access(secrets_from, draft)
        yield draft
        draft.replace(path)
        with naming(path), opened_folder(path.parent) as folder:
            os.fsync(folder)  # or a power cut could keep members.toml and lose a list that it names
    finally:
        draft.unlink(missing_ok=True)


@contextlib.contextmanager
def opened_folder(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def sole_writer(folder: Path) -> Iterator[None]:
    """Two runs would replace each other's drafts, and the slower could undo the newer."""
    folder.mkdir(parents=True, exist_ok=True)
    with opened_folder(folder) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise BadInput(f"another kestrel-members is writing {folder}") from error
        yield


@contextlib.contextmanager
def naming(path: Path) -> Iterator[None]:
    """A failed write does not say where it went."""
    try:
        yield
    except OSError as error:
        raise OSError(error.errno, error.strerror, error.filename or str(path)) from error


def has_acl(path: Path) -> bool:
    with contextlib.suppress(OSError):  # none, or a file system without them
        return bool(os.getxattr(path, ACL))
    return False


def read_bits(source: Path, copy: Path, group: int) -> int:
    """Those that show a copy, which belongs to `group`, to no more users than can read `source`."""
    source = source.resolve()
    if not source.is_file():  # a pipe
        return 0
    steps = [(source, 0o4), *((folder, 0o1) for folder in source.parents
                              if folder not in copy.resolve().parents)]
    bits = 0o044
    for path, right in steps:
        status = path.stat()
        for_group, for_others = status.st_mode >> 3 & right, status.st_mode & right
        if has_acl(path) or not for_group:
            return 0
        if not for_others:
            bits &= 0o040 if status.st_gid == group else 0
    return bits


def copy_access(sources: Sequence[Path], path: Path) -> None:
    """Whoever can read all sources, and the daemon, but nobody else."""
    source = sources[0].stat()
    bits = functools.reduce(operator.and_,
                            (read_bits(each, path, source.st_gid) for each in sources))
    owner = source.st_uid if os.geteuid() == 0 else -1
    if owner == 0 or (owner > 0 and SERVICE_FOLDER in path.resolve().parents):
        with contextlib.suppress(KeyError):
            owner = pwd.getpwnam(SERVICE_USER).pw_uid
    if has_acl(path):  # the folder's default
        os.removexattr(path, ACL)
    os.chown(path, owner, source.st_gid if bits == 0o040 else -1)
    path.chmod(0o600 | bits)


def secret_sources(sessions: list[Table], overrides: Mapping[str, Table],
                   options: argparse.Namespace, target: Path) -> list[Path]:
    """Where the sessions' passwords come from. A kept session has the last run's."""
    given = [keys["password"] for keys in overrides.values() if "password" in keys]
    are_given = {session["password"] in given for session in sessions if "password" in session}
    return [path for path, is_given in ((options.overrides, True), (target, False))
            if is_given in are_given]


def ask_daemon(config: Path | str, *options: Path | str,
               note_warning: Callable[[str], None] = lambda _: None) -> str:
    """Why kestreld refuses a configuration; empty if it does not."""
    daemon = shutil.which("kestreld", path=os.pathsep.join(
        [str(Path(__file__).parent), *os.get_exec_path()]))
    if not daemon:
        raise FileNotFoundError("kestreld, which checks what is written, is not in PATH")
    result = subprocess.run([daemon, "--config", config, "--check", *options],
                            capture_output=True, text=True, errors="replace")
    if result.returncode != 0:
        return result.stderr.strip() or "it crashed"
    for line in result.stderr.splitlines():
        note_warning(line.removeprefix("warning: "))
    return ""


@contextlib.contextmanager
def scratch_file(folder: Path, text: str) -> Iterator[str]:
    with naming(folder), tempfile.NamedTemporaryFile(dir=folder, prefix=".draft") as file:
        file.write(text.encode())
        file.flush()
        yield file.name


def entries_of(text: bytes) -> list[Any]:
    """Of a list as bgpq4 prints it. Raises ValueError."""
    lists = json.loads(text)
    if not isinstance(lists, dict) or not all(isinstance(each, list) for each in lists.values()):
        raise ValueError("it is no object of lists")
    return [entry for each in lists.values() for entry in each]


def dropped_ranges(trace: str, widen_to: int) -> Iterator[Table]:
    """bgpq4 takes 13.0.0.0/23^24 for the lengths from 24 to 0, and says so only under -d."""
    for text, length, most in sorted(set(DROPPED_RANGE.findall(trace))):
        try:
            network = ipaddress.ip_network(text, strict=False)
        except ValueError:
            warn(f"ignored a route set's entry: {text!a:.60} is no prefix")
            continue
        if network.prefixlen < int(length) <= int(most):
            yield {"prefix": str(network), "exact": False, "greater-equal": int(length),
                   "less-equal": max(int(length), min(widen_to, int(most)))}


def with_memory_limit(command: list[str], most_bytes: int) -> list[str]:
    """Members write their own sets, and bgpq4 stores each prefix of a range such as ::/0^+."""
    if shutil.which(command[0]) is None:
        return command  # for the usual error
    present = resource.getrlimit(resource.RLIMIT_DATA)[0]
    if present != resource.RLIM_INFINITY:
        most_bytes = min(most_bytes, present)
    return ["prlimit", f"--data={most_bytes}:", "--core=0:", "--", *command]


def query(command: list[str], widen_to: int = 0, most_bytes: int = QUERY_BYTES) -> list[Any]:
    result = subprocess.run(with_memory_limit(command, most_bytes), stdin=subprocess.DEVNULL,
                            capture_output=True, timeout=QUERY_SECONDS)
    trace = result.stderr.decode(errors="replace")
    complaint = DEBUG_MESSAGE.sub("", trace).strip()
    # Where the registry answers with an error, bgpq4 prints the rest of the list, and exits 0.
    if result.returncode != 0 or re.search("(Error|Multiple keys) expanding|Cannot allocate",
                                           complaint):
        if result.returncode < 0:
            complaint = f"it crashed, perhaps because the set is too large. {complaint}".strip()
        raise FailedQuery(f"{shlex.join(command)} failed: {complaint!a:.200}", trace)
    try:
        return [*entries_of(result.stdout), *dropped_ranges(trace, widen_to)]
    except ValueError as error:
        raise BadInput(f"{shlex.join(command)} printed no valid JSON: {error}") from error


@dataclass
class Lists:
    """A member's, by kind: "prefixes" and "origins"."""

    entries: dict[str, list[Any]]
    # Those in which bgpq4 found nothing, with the kind of list in which their loss would show.
    void_sets: dict[str, str]
    # A route set has prefixes that none of the origins has registered, and does not say whose.
    lacks_origins: bool


def covers(entries: list[Table], others: list[Table]) -> bool:
    """Whether a prefix list has all prefixes of another, however each is aggregated."""
    def space_by_length(some: list[Table]) -> dict[int, list[Any]]:
        networks: dict[int, list[Any]] = {}
        for entry in some:
            network = ipaddress.ip_network(entry["prefix"], strict=False)
            shortest = entry.get("greater-equal", network.prefixlen)
            for length in range(shortest, entry.get("less-equal", shortest) + 1):
                networks.setdefault(length, []).append(network)
        return {length: [*ipaddress.collapse_addresses(each)] for length, each in networks.items()}

    try:
        return not others or space_by_length(entries) == space_by_length(entries + others)
    except (KeyError, TypeError, ValueError) as error:
        raise BadInput(f"a prefix list has an odd entry: {error!a:.100}") from error


def ask_registry(member: Member, options: argparse.Namespace) -> Lists:
    """Asks for each set by itself too, since bgpq4 passes over an unknown one without a word."""
    def prefixes_of(*words: str, version: int = member.version,
                    most_bytes: int = QUERY_BYTES) -> list[Table]:
        widen_to = LONGEST_PREFIX[version] if options.more_specifics else 0
        longer = ["-R", str(widen_to)] if widen_to else []
        return query([*options.bgpq4, f"-{version}", "-j", "-A", *longer, *words], widen_to,
                     most_bytes)

    def prefixes_of_route_set(*words: str, version: int = member.version) -> list[Table]:
        """A range that is too wide to be listed ends at the longest prefix that networks pass."""
        try:
            return prefixes_of(*words, version=version, most_bytes=ROUTE_SET_BYTES)
        except FailedQuery as failure:
            ranges = [(int(length), int(most)) for length, most in RANGE.findall(failure.trace)]
        longest = LONGEST_PREFIX[version]
        if all(most <= max(longest, length + 16) for length, most in ranges):
            return prefixes_of(*words, version=version)
        warn(f"AS{member.asn} gets no IPv{version} prefixes beyond /{longest} from {words[-1]}: "
             "it has a range that is too wide for bgpq4")
        return prefixes_of("-m", str(longest), *words, version=version)

    names = member.irr_objects()
    route_sets = [name for name in names if re.search("(^|:)RS-", name)]
    prefixes = prefixes_of(*(name for name in names if name not in route_sets))
    origins = {int(name[2:]) for name in names if is_asn(name)}
    void_sets = {}
    of_route_sets: list[Table] = []
    for name in names:
        if name in route_sets:
            # Given RIPE::RS-X, bgpq4 skips the sets within it, and spoils its JSON.
            source, _, bare = name.rpartition("::")
            words = ["-d", "-S", source, bare] if source else ["-d", bare]
            of_route_sets += (found := prefixes_of_route_set(*words))
            other_version = 4 if member.version == 6 else 6
            if not found and not prefixes_of_route_set(*words, version=other_version):
                void_sets[name] = "prefixes"
        elif not is_asn(name):
            origins.update(found := query([*options.bgpq4, f"-{member.version}", "-j", "-t", name]))
            if not found:
                void_sets[name] = "origins"
    return Lists({"prefixes": prefixes + of_route_sets, "origins": sorted(origins)}, void_sets,
                 not covers(prefixes, of_route_sets))


def read_record(path: Path) -> Table:
    """What the last run noted for this one. Empty if it noted nothing."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        if isinstance(record := json.loads(path.read_bytes()), dict):
            return record
    return {}


def refuse_losses(lists: Lists, member: Member, folder: Path) -> None:
    """What has vanished from a registry is more often a mishap than the member's wish."""
    relied_on = read_record(folder / member.list_file("sets")).get("relied_on", lists.void_sets)
    for kind, entries in lists.entries.items():
        try:
            old = entries_of((folder / member.list_file(kind)).read_bytes())
        except (FileNotFoundError, ValueError):
            continue
        void = [name for name, shows_in in lists.void_sets.items()
                if shows_in == kind and name in relied_on]
        if void and not (covers(entries, old) if kind == "prefixes"
                         else set(map(str, old)) <= set(map(str, entries))):
            raise BadInput(f"bgpq4 finds nothing in {', '.join(void)}")
        if old and not entries:
            raise BadInput(f"its {kind} would go from {len(old)} to none")


def write_lists(lists: Lists, member: Member, folder: Path) -> None:
    """A reload may read them before members.toml is checked, so they are checked first."""
    record = {"relied_on": [name for name in member.irr_objects() if name not in lists.void_sets],
              "lacks_origins": lists.lacks_origins}
    session = {"group": "any", "address": "192.0.2.2", "asn": 1}
    with contextlib.ExitStack() as drafts:
        drafts.enter_context(replacing(folder / member.list_file("sets"), json.dumps(record)))
        for kind, entries in lists.entries.items():
            lines = ",\n".join(map(json.dumps, entries))
            session[f"allow_{kind}_file"] = drafts.enter_context(
                replacing(folder / member.list_file(kind), f'{{"NN": [\n{lines}\n]}}\n')).name
        text = f"{neutral_config([session])}\n{members_file([session])}"
        with scratch_file(folder / "lists", text) as config:
            if complaint := ask_daemon(config):
                raise BadInput(f"kestreld refuses the new ones: {without_place(complaint, config)}")


def without_place(complaint: str, draft: str) -> str:
    """The draft is gone, so a place in it would not help."""
    return re.sub(rf"^{re.escape(draft)}[:\d]* *", "", complaint)


def fetch_lists(member: Member, options: argparse.Namespace) -> int | None:
    """How many prefixes it has now; None if that failed, which stops no other member's update."""
    try:
        lists = ask_registry(member, options)
        if not member.is_new:
            refuse_losses(lists, member, options.folder)
        write_lists(lists, member, options.folder)
    except (BadInput, subprocess.TimeoutExpired) as error:
        outcome = "keeps its old lists" if has_old_lists(member, options.folder) else "is left out"
        warn(f"AS{member.asn} {outcome} for IPv{member.version}: {error}")
        return None
    for name in lists.void_sets:
        warn(f"AS{member.asn} goes without {name} for IPv{member.version}: "
             "bgpq4 finds nothing in it")
    return len(lists.entries["prefixes"])


def missing_lists(member: Member, folder: Path) -> list[Path]:
    paths = [folder / member.list_file(kind) for kind in ("prefixes", "origins")]
    return [path for path in paths if not path.is_file()]


def has_old_lists(member: Member, folder: Path) -> bool:
    return not member.is_new and not missing_lists(member, folder)


def has_its_lists(session: Table, folder: Path) -> bool:
    """By deleting them, the operator has an earlier run's session forgotten."""
    version = 6 if ":" in str(session.get("address")) else 4
    return not missing_lists(Member(session.get("asn", 0), version), folder)


def provide_lists(members: list[Member], options: argparse.Namespace) -> list[Member]:
    """Returns the members that have theirs."""
    if options.no_fetch:
        missing = [path for member in members for path in missing_lists(member, options.folder)]
        if missing:
            raise BadInput(f"{missing[0]} is missing ({len(missing)} in all)")
        return members
    (options.folder / "lists").mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(QUERIES_AT_ONCE) as pool:
        sizes = list(pool.map(lambda member: fetch_lists(member, options), members))
    if None in sizes and not any(sizes):
        raise BadInput("the registry gave no member's prefixes")
    return [member for member, size in zip(members, sizes)
            if size is not None or has_old_lists(member, options.folder)]


def to_toml(value: object) -> str:
    # JSON's numbers, strings, booleans and arrays are also TOML's, which forbids only DEL besides.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


def members_file(sessions: Iterable[Table]) -> str:
    lines = ["# Written by kestrel-members, whose next run replaces it."]
    for keys in sessions:
        lines += ["", "[[neighbor]]"]
        lines += (f"{key if key.isascii() and key.isidentifier() else to_toml(key)} = "
                  f"{to_toml(value)}" for key, value in keys.items())
    return "\n".join(lines) + "\n"


def sessions_of(member: Member, options: argparse.Namespace) -> Iterator[Table]:
    lacks_origins = read_record(options.folder / member.list_file("sets")).get("lacks_origins")
    clients = member.clients()
    for address, port in clients.items():
        name = port.name.replace("\0", "?").encode(errors="replace")
        keys = {
            "group": options.group,
            "address": str(address),
            "asn": member.asn,
            "description": name[:LONGEST_DESCRIPTION].decode(errors="ignore"),
            "families": f"ipv{member.version}",
            "max_prefixes": port.limit,
            "max_prefixes_restart": options.max_prefixes_restart,
            "allow_prefixes_file": member.list_file("prefixes"),
            "allow_origins_file": None if lacks_origins else member.list_file("origins"),
            "allow_rpki_valid": options.allow_rpki_valid,
            "next_hops": [str(other) for other in sorted(member.ports) if other not in clients],
        }
        yield bound_by_its_list({key: value for key, value in keys.items() if value})


def bound_by_its_list(session: Table) -> Table:
    """Without a list of origins, allow_rpki_valid would let in any AS, and the group may set it."""
    return session if "allow_origins_file" in session else session | {"allow_rpki_valid": False}


def overridden(session: Table, overrides: Mapping[str, Table]) -> Table:
    """Any way of signing replaces that of an earlier layer's, as in the daemon."""
    for keys in (overrides.get(f"AS{session['asn']}", {}), overrides.get(session["address"], {})):
        replaced = PASSWORD_KEYS if PASSWORD_KEYS & keys.keys() else set()
        session = {key: value for key, value in session.items() if key not in replaced} | keys
    return session


def as_list(value: object) -> list[object]:
    return value if isinstance(value, list) else [value]


def router_table(config: Path) -> Table:
    return Node(read_toml(config), str(config)).find("router", dict) or {}


def may_be_main_file(path: Path) -> bool:
    """Of one that is no valid TOML, or cannot be read."""
    with contextlib.suppress(OSError):
        return path.name == "kestrel.toml" or bool(
            re.search(rb"(?m)^\W*(router|include)\b", path.read_bytes()))
    return path.is_file()


def find_config(target: Path) -> Path | None:
    """The daemon's main file, which includes the target. No copy stands in for a broken one."""
    for folder in (*target.resolve().parents[:2], SERVICE_FOLDER):
        found, faults = [], []
        for path in sorted(folder.glob("*.toml")):
            try:
                if any(fnmatch(str(target.resolve()), str((folder / str(pattern)).resolve()))
                       for pattern in as_list(router_table(path).get("include", []))):
                    found.append(path)
            except (BadInput, OSError) as error:
                if may_be_main_file(path):
                    faults.append(error)
        if folder / "kestrel.toml" in found:
            return folder / "kestrel.toml"
        if faults:
            raise BadInput(f"{faults[0]}; mend it, or name the daemon's main file with --config")
        if found:
            return found[0]
    return None


def without_own_ases(members: list[Member], config: Path) -> list[Member]:
    router = router_table(config)
    own = {str(asn).upper().removeprefix("AS")
           for asn in (router.get("asn"), *as_list(router.get("other_asns", [])))}
    for asn in sorted({member.asn for member in members if str(member.asn) in own}):
        warn(f"AS{asn} is left out: it is the route server's own AS")
    return [member for member in members if str(member.asn) not in own]


def neutral_config(sessions: list[Table]) -> str:
    """A main file that defines what the sessions name, and demands nothing of them."""
    def named(*keys: str) -> set[str]:
        return {to_toml(str(name)) for session in sessions for key in keys
                for name in as_list(session.get(key, []))}

    return "\n".join([
        '[router]\nasn = 4294967294\nid = "192.0.2.1"\n[rpki]\ncaches = "127.0.0.1"',
        *(f'[group.{name}]\nrelationship = "route-server-client"' for name in named("group")),
        *(f'[[policy.{name}]]\nthen = "accept"' for name in named("import", "export"))])


@dataclass
class Checker:
    """Asks kestreld whether it would take some sessions in place of those in `target`."""

    target: Path
    config: Path | None
    warnings: list[str] = field(default_factory=list)  # about the last that it took

    def complaint(self, sessions: list[Table]) -> str:
        """Empty if it would."""
        with scratch_file(self.target.parent, members_file(sessions)) as draft, \
                scratch_file(self.target.parent, neutral_config(sessions)) as neutral:
            warnings: list[str] = []
            complaint = ask_daemon(self.config or neutral, "--draft", self.target, draft,
                                   note_warning=warnings.append)
        if not complaint:
            self.warnings = [without_place(warning, draft) for warning in warnings]
        return without_place(complaint, draft)

    def refusals(self, sessions: list[Table], accepted: list[Table]) -> Iterator[tuple[Table, str]]:
        """Finds the refused sessions by bisection, and adds the others to `accepted`."""
        complaint = self.complaint(accepted + sessions)
        if not complaint:
            accepted += sessions
        elif len(sessions) == 1:
            yield sessions[0], complaint
        elif sessions:
            yield from self.refusals(sessions[:len(sessions) // 2], accepted)
            yield from self.refusals(sessions[len(sessions) // 2:], accepted)


def identity(session: Table) -> str:
    return f"AS{session.get('asn')} at {session.get('address')}"


def acceptable(sessions: list[Table], overrides: Mapping[str, Table], previous: list[Table],
               checker: Checker) -> list[Table]:
    """With their overrides. Only a new session may be left out: other refusals are errors."""
    if complaint := checker.complaint([]):
        raise BadInput(f"kestreld refuses its own file: {complaint}")
    complete = [overridden(session, overrides) for session in sessions]
    accepted: list[Table] = []
    for session, complaint in checker.refusals(complete, accepted):
        plain = sessions[complete.index(session)]
        if plain != session and not checker.complaint([*accepted, plain]):
            raise BadInput(f"kestreld refuses the overrides of {identity(plain)}: {complaint}")
        if identity(plain) in map(identity, previous):
            raise BadInput(f"kestreld now refuses {identity(plain)}: {complaint}")
        warn(f"{identity(plain)} is left out: kestreld refuses it: {complaint}")
    if not accepted:
        raise BadInput("no session is left")
    for warning in dict.fromkeys(checker.warnings if checker.config else []):
        if "allow_rpki_valid" in warning:  # the others are about the operator's own file
            warn(f"kestreld warns: {warning}")
    return accepted


def convert(options: argparse.Namespace) -> None:
    target = options.folder / "members.toml"
    config = options.config or find_config(target)
    previous = read_toml(target).get("neighbor", []) if target.exists() else []
    gaps_file = options.folder / GAPS_FILE
    usual_gaps = read_record(gaps_file)
    keepable = [session for session in previous if has_its_lists(session, options.folder)]
    members, faulty = read_members(options, keepable, usual_gaps)
    overrides = read_overrides(options.overrides, members) if options.overrides else {}
    if config:
        if options.allow_rpki_valid and "rpki" not in read_toml(config):
            raise BadInput(f"--allow-rpki-valid needs an [rpki] table in {config}")
        members = without_own_ases(members, config)
    kept = [session for session in keepable if session.get("asn") in faulty]
    for session in kept:
        warn(f"{identity(session)} keeps its old settings and lists")
    fresh = [session for member in provide_lists(members, options)
             for session in sessions_of(member, options)]
    sessions = acceptable(kept + fresh, overrides, previous, Checker(target, config))
    with replacing(target, members_file(sessions),
                   secret_sources(sessions, overrides, options, target)):
        with replacing(gaps_file, json.dumps({asn: k for asn, k in usual_gaps.items() if k})):
            pass
    for gone in sorted(set(map(identity, previous)) - set(map(identity, sessions))):
        print(f"{gone} is removed")
    print(f"{target}: {len(sessions)} sessions, checked",
          f"with {config}" if config else "without the daemon's main file, which --config names")


def seconds(text: str) -> int:
    if not 1 <= int(text) <= LONGEST_RESTART:
        raise argparse.ArgumentTypeError(f"must be from 1 to {LONGEST_RESTART}")
    return int(text)


def main() -> int:
    parser = argparse.ArgumentParser(prog="kestrel-members", description=__doc__,
                                     usage="%(prog)s [options] export folder")
    parser.add_argument("export", type=Path, help="the IX-F member export, in JSON")
    parser.add_argument("folder", type=Path, help="where members.toml and lists/ are written")
    parser.add_argument("--config", type=Path, metavar="FILE",
                        help="the daemon's main file, with which the result is checked (default: "
                             "the one near the folder, or in /etc/kestrel, that includes it)")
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
    parser.add_argument("--allow-rpki-valid", action="store_true",
                        help="also allow unregistered prefixes that are RPKI-valid for one of the "
                             "member's origins")
    parser.add_argument("--max-prefixes-restart", type=seconds, metavar="SECONDS",
                        help="keep a member that passes its prefix limit out for so long")
    parser.add_argument("--no-fetch", action="store_true",
                        help="use the lists that are in the folder, and do not run bgpq4")
    os.umask(os.umask(0) & 0o022)  # the daemon runs as another user; passwords get their own mode
    options = parser.parse_args()
    sys.set_int_max_str_digits(LONGEST_MACRO)  # or one member's number could end the run
    try:
        with sole_writer(options.folder):
            convert(options)
    except (BadInput, OSError) as error:
        warn(str(error))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
