"""FRR's daemons: bgpd needs zebra for link-local next hops and kernel routes, and bfdd for BFD."""

from pathlib import Path

from ..network import Host
from ..waiting import wait_for
from .peer import AS_A_SERVICE

DEBIAN_FRR = Path("/usr/lib/frr")


def start_frr_suite(host: Host, bgpd_config: str, programs: Path = DEBIAN_FRR) -> None:
    host.write("vtysh.conf", "")
    _start(host, programs / "zebra", "", "--nl-bufsize", "4000000")
    _start(host, programs / "bfdd", "")
    _start(host, programs / "bgpd", bgpd_config)


def _start(host: Host, program: Path, config: str, *options: str) -> None:
    daemon = program.name
    host.start([*AS_A_SERVICE, program, "--log", "stdout", "--log-level", "info",
                "--config_file", host.write(f"{daemon}.conf", config),
                "--pid_file", host.folder / f"{daemon}.pid", "--socket", host.folder / "zserv",
                "--vty_socket", host.folder, "--vty_port", "0", *options])
    wait_for((host.folder / f"{daemon}.vty").exists, f"{daemon} to start")


def start_zebra_alone(host: Host) -> None:
    host.write("vtysh.conf", "")
    _start(host, DEBIAN_FRR / "zebra", "")
