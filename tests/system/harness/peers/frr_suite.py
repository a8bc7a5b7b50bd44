"""FRR's daemons: bgpd needs zebra for link-local next hops and kernel routes, and bfdd for BFD."""

from ..network import Host
from ..waiting import wait_for
from .peer import AS_A_SERVICE


def start_frr_suite(host: Host, bgpd_config: str) -> None:
    host.write("vtysh.conf", "")
    _start(host, "zebra", "", "--nl-bufsize", "4000000")
    _start(host, "bfdd", "", "--bfdctl", str(host.folder / "bfdctl"))
    _start(host, "bgpd", bgpd_config)


def _start(host: Host, daemon: str, config: str, *options: str) -> None:
    host.start([*AS_A_SERVICE, f"/usr/lib/frr/{daemon}", "--log", "stdout", "--log-level", "info",
                "--config_file", host.write(f"{daemon}.conf", config),
                "--pid_file", host.folder / f"{daemon}.pid", "--socket", host.folder / "zserv",
                "--vty_socket", host.folder, "--vty_port", "0", *options])
    wait_for((host.folder / f"{daemon}.vty").exists, f"{daemon} to start")
