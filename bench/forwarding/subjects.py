"""The routers compared. Each runs BGP and BFD with both providers, and fills the kernel."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.peers.frr_suite import start_frr_suite

from .testbed import OWN_ASN, Provider


class Subject(ABC):
    host: Host

    @abstractmethod
    def start(self, providers: Sequence[Provider]) -> None:
        ...


class KestrelSubject(Subject):
    def __init__(self, network: Network) -> None:
        self.daemon = Kestrel(network, OWN_ASN, hold_time=180)
        self.host = self.daemon.host

    def start(self, providers: Sequence[Provider]) -> None:
        self.daemon.more_config = "[fib]"
        self.daemon.neighbors = [{"address": provider.address, "asn": provider.daemon.asn,
                                  "relationship": "provider", "bfd": True}
                                 for provider in providers]
        self.daemon.start()


class BirdSubject(Subject):
    def __init__(self, network: Network, program: str) -> None:
        self.host = network.host()
        self.program = program

    def start(self, providers: Sequence[Provider]) -> None:
        sessions = "".join(f"""
            protocol bgp {{
                local as {OWN_ASN}; neighbor {provider.address} as {provider.daemon.asn};
                bfd on; connect delay time 1; connect retry time 2;
                ipv4 {{ import all; export none; }};
            }}""" for provider in providers)
        config = self.host.write("bird.conf", f"""
            log stderr {{ warning, error, fatal }};
            router id {self.host.ipv4};
            protocol device {{}}
            protocol kernel {{ scan time 3600; ipv4 {{ export all; }}; }}
            protocol bfd {{ interface "*" {{ interval 300 ms; multiplier 3; }}; }}
            {sessions}""")
        self.host.start([self.program, "-f", "-c", config, "-s", "control"])


class FrrSubject(Subject):
    def __init__(self, network: Network) -> None:
        self.host = network.host()

    def start(self, providers: Sequence[Provider]) -> None:
        sessions = "".join(f"""
              neighbor {provider.address} remote-as {provider.daemon.asn}
              neighbor {provider.address} bfd
              neighbor {provider.address} timers connect 1
              neighbor {provider.address} route-map nothing out""" for provider in providers)
        start_frr_suite(self.host, f"""
            route-map nothing deny 1
            router bgp {OWN_ASN}
              bgp router-id {self.host.ipv4}
              no bgp ebgp-requires-policy
              bgp bestpath compare-routerid
              {sessions}
            """)
