"""The routers compared, each on one core, with the same three sessions and a kernel table."""

from abc import ABC, abstractmethod
from pathlib import Path

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import (ONLY_TROUBLE, bird_config, bird_session, bird_socket,
                                       start_bird)
from harness.router import Router
from harness.speaker import Speaker
from harness.waiting import wait_for

OWN_ASN, OLD_ASN = 64500, 64999
ADDRESS, SERVICE, CUSTOMERS, TARGET = "192.0.2.1/32", "192.0.2.2/32", "198.51.100.0/24", \
    "198.51.100.7/32"


class Subject(ABC):
    """`provider` takes blackholes, `victim` asks for them, and `reader` knows our old number."""

    router: Router

    def __init__(self, network: Network, pinned: list[str]) -> None:
        self.pinned = pinned
        self.provider, self.victim, self.reader = (
            Speaker(network, asn, hold_time=240) for asn in (64501, 64502, 64503))

    @abstractmethod
    def start(self) -> None:
        ...

    @abstractmethod
    def health_check_command(self, is_announced: bool) -> list[str | Path]:
        ...


class KestrelSubject(Subject):
    def __init__(self, network: Network, pinned: list[str]) -> None:
        super().__init__(network, pinned)
        self.router = self.daemon = Kestrel(network, OWN_ASN, hold_time=240)

    def start(self) -> None:
        allowed = str(self.router.host.write("allowed", CUSTOMERS))
        self.provider.attach(self.daemon, "provider", blackhole=True)
        self.victim.attach(self.daemon, "customer", blackhole=True, allow_prefixes_file=allowed,
                           export="nothing")
        self.reader.attach(self.daemon, "customer", local_as=OLD_ASN)
        self.daemon.more_config = f"""[fib]
            [[originate]]
            prefixes = "{ADDRESS}"
            [[policy.nothing]]
            then = "reject"
            """
        self.daemon.start(self.pinned)

    def health_check_command(self, is_announced: bool) -> list[str | Path]:
        return [KESTRELCTL, "--socket", self.daemon.socket,
                "announce" if is_announced else "withdraw", SERVICE]


class BirdSubject(Subject):
    def __init__(self, network: Network, pinned: list[str], program: str) -> None:
        super().__init__(network, pinned)
        self.router = Router(network, OWN_ASN)
        self.program = program

    def start(self) -> None:
        def session(neighbor: Speaker, own_asn: int, channel: str) -> str:
            return bird_session(own_asn, neighbor.address, neighbor.asn, "passive; hold time 240;",
                                ipv4=channel)
        blackhole = f"""import filter {{ if net !~ [{CUSTOMERS}+] then reject;
            if (65535, 666) ~ bgp_community then dest = RTD_BLACKHOLE; accept; }}; export none;"""
        host = self.router.host
        config = bird_config(host, f"""
            protocol direct {{ interface "lo"; ipv4; }}
            protocol static service {{ disabled; ipv4; route {SERVICE} unreachable; }}
            protocol kernel {{ scan time 3600; ipv4 {{ export all; }}; }}
            {session(self.provider, OWN_ASN, "import all; export all;")}
            {session(self.victim, OWN_ASN, blackhole)}
            {session(self.reader, OLD_ASN, "import none; export all;")}""", ONLY_TROUBLE)
        start_bird(host, config, [*self.pinned, self.program])
        wait_for(lambda: ":179" in host.run("ss", "-ltn"), "BIRD to listen")

    def health_check_command(self, is_announced: bool) -> list[str | Path]:
        return [Path(self.program).with_name("birdc"), "-s", bird_socket(self.router.host),
                "enable" if is_announced else "disable", "service"]
