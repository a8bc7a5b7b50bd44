"""The routers compared. Each runs BGP and BFD with both providers, and fills the kernel."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path

from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird_daemon import (ONLY_TROUBLE, bird_config, bird_session, reconfigure_bird,
                                       start_bird)
from harness.peers.frr_suite import start_frr_suite
from harness.router import Router
from harness.speaker import Speaker

from .testbed import OWN_ASN, Provider

BFD_DETECTION_NS = 900_000_000


def loopback_of(provider: Provider) -> str:
    return f"172.16.0.{provider.asn - OWN_ASN}"


class Subject(ABC):
    shares = False  # traffic among equal routes

    def __init__(self, router: Router) -> None:
        self.router = router
        self.host = router.host

    @abstractmethod
    def start(self, providers: Sequence[Provider | Speaker]) -> None:
        ...

    def noticed_silence_ns(self, last_packet_ns: int) -> int:
        """The earliest moment that BFD allows, so a late timer counts as repair."""
        return last_packet_ns + BFD_DETECTION_NS


class KestrelSubject(Subject):
    def __init__(self, network: Network) -> None:
        self.daemon = Kestrel(network, OWN_ASN, hold_time=180)
        super().__init__(self.daemon)
        self.costs: dict[Provider, int] = {}

    def start(self, providers: Sequence[Provider | Speaker]) -> None:
        self.daemon.more_config = f"[fib]\nmultipath = {2 if self.shares else 1}"
        self.daemon.neighbors = [{"address": provider.address, "asn": provider.asn,
                                  "relationship": "provider", "bfd": True}
                                 for provider in providers]
        self.daemon.start()

    def noticed_silence_ns(self, last_packet_ns: int) -> int:
        """It acts sooner, when the link becomes suspect."""
        return int(self.daemon.query("show", "neighbors")[0]["last_suspect_ns"])

    def set_cost(self, provider: Provider, cost: int) -> None:
        route = f"{loopback_of(provider)} via {provider.address} metric"
        before, self.costs[provider] = self.costs.get(provider), cost
        self.host.ip(f"route add {route} {cost}",
                     f"route delete {route} {before}" if before else "")


class BirdSubject(Subject):
    def __init__(self, network: Network, program: str) -> None:
        super().__init__(Router(network, OWN_ASN))
        self.program = program
        self.costs: dict[Provider, int] = {}
        self.providers: Sequence[Provider | Speaker] = ()

    def start(self, providers: Sequence[Provider | Speaker]) -> None:
        self.providers = providers
        start_bird(self.host, self._config(), [self.program])

    def set_cost(self, provider: Provider, cost: int) -> None:
        """BIRD takes costs from its own table."""
        self.costs[provider] = cost
        if self.providers:
            reconfigure_bird(self.host, self._config())

    def _config(self) -> str:
        loopbacks = "".join(
            f"route {loopback_of(provider)}/32 via {provider.address} {{ igp_metric = {cost}; }};"
            for provider, cost in self.costs.items())
        distant: dict[object, str] = {
            each: f"multihop; source address {each.cable.near.ipv4};" for each in self.costs}
        options = "bfd on; connect delay time 1; connect retry time 2; "
        channel = "import all; export none;"
        sessions = "".join(
            bird_session(OWN_ASN, provider.address, provider.asn,
                         options + distant.get(provider, ""), ipv4=channel, ipv6=channel)
            for provider in self.providers)
        merging = "merge paths;" if self.shares else ""
        return bird_config(self.host, f"""
            protocol kernel {{ scan time 3600; {merging} ipv4 {{ export all; }}; }}
            protocol kernel {{ scan time 3600; {merging} ipv6 {{ export all; }}; }}
            protocol bfd {{ interface "*" {{ interval 300 ms; multiplier 3; }}; }}
            protocol static {{ ipv4; {loopbacks} }}
            {sessions}""", ONLY_TROUBLE)


class FrrSubject(Subject):
    def __init__(self, network: Network, programs: Path) -> None:
        super().__init__(Router(network, OWN_ASN))
        self.programs = programs

    def start(self, providers: Sequence[Provider | Speaker]) -> None:
        sessions = "".join(f"""
              neighbor {provider.address} remote-as {provider.asn}
              neighbor {provider.address} bfd
              neighbor {provider.address} timers connect 1
              neighbor {provider.address} route-map nothing out
              address-family ipv6 unicast
                neighbor {provider.address} activate
                neighbor {provider.address} route-map nothing out
              exit-address-family""" for provider in providers)
        start_frr_suite(self.host, f"""
            route-map nothing deny 1
            router bgp {OWN_ASN}
              bgp router-id {self.host.ipv4}
              no bgp ebgp-requires-policy
              bgp bestpath compare-routerid
              {sessions}
            """, self.programs)
