"""Configuring, starting and asking a BIRD. `Bird` is the one with a single session."""

from pathlib import Path

from ..network import Command, Host
from ..waiting import wait_for

ONLY_TROUBLE = "{ warning, error, fatal }"
QUICK_RETRIES = "connect delay time 1; connect retry time 2; error wait time 1, 2;"


def bird_config(host: Host, protocols: str, log: str = "all") -> str:
    return f"log stderr {log}; router id {host.ipv4}; protocol device {{}}\n{protocols}\n"


def bird_session(asn: int, neighbor: str, neighbor_asn: int | None = None, options: str = "", *,
                 ipv4: str = "import all; export all;", ipv6: str = "", name: str = "") -> str:
    """`ipv4` and `ipv6` are the channels' options. Without an AS, any external one will do."""
    channels = "".join(f"ipv{version} {{ {channel} }}; "
                       for version, channel in ((4, ipv4), (6, ipv6)) if channel)
    remote = "external" if neighbor_asn is None else f"as {neighbor_asn}"
    return (f"protocol bgp {name} {{ local as {asn}; neighbor {neighbor} {remote};\n"
            f"  {options}\n  {channels}}}\n")


def bird_socket(host: Host) -> Path:
    return host.folder / "bird.ctl"


def start_bird(host: Host, config: str, program: Command = ("bird",)) -> None:
    host.start([*program, "-f", "-s", bird_socket(host), "-c", host.write("bird.conf", config)])
    wait_for(lambda: host.attempt("birdc", "-s", bird_socket(host), "show status").returncode == 0,
             "BIRD to start")


def birdc(host: Host, command: str) -> str:
    return host.run("birdc", "-s", bird_socket(host), command)


def reconfigure_bird(host: Host, config: str) -> None:
    host.write("bird.conf", config)
    answer = birdc(host, "configure")
    assert "Reconfigur" in answer, answer
