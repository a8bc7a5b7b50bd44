"""The first install of a table, beside a bare netlink writer."""

import time

from harness.cable import Cable
from harness.network import Network
from harness.paths import BUILD

from .subjects import KestrelSubject
from .testbed import Table, Testbed, kernel_route_count, write_prefixes


def bare_seconds(table: Table) -> float:
    with Network() as network:
        host = network.host()
        cable = Cable(1, host, network.host())
        host.ip(f"nexthop add id 1 via {cable.far.ipv4} dev {cable.near.name}")
        seconds = float(host.run(BUILD / "bin" / "bench-bare-writer", "--nexthop=1",
                                 write_prefixes(host, table.all())))
        assert kernel_route_count(host) > len(table.all())
    return seconds


def kestrel_seconds(table: Table) -> float:
    """From the session coming up until the kernel has taken the last route."""
    with Network() as network:
        subject = KestrelSubject(network)
        testbed = Testbed(network, subject.host, table)
        testbed.primary.daemon.start()
        testbed.primary.daemon.wait_settled()
        subject.start([testbed.primary])
        deadline = time.monotonic() + 120
        while subject.daemon.summary()["kernel_routes"] < len(table.all()):
            assert time.monotonic() < deadline, "the kernel never filled"
            time.sleep(0.01)
        done_ns = time.time_ns()
        assert kernel_route_count(subject.host) > len(table.all())
        up_ns: int = subject.daemon.query("show", "neighbors")[0]["last_up_ns"]
    return (done_ns - up_ns) / 1e9
