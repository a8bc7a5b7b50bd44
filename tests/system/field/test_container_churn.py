"""A link that comes or goes, and that no route of ours uses, costs little processor time."""

import os
import time
from collections.abc import Iterable
from pathlib import Path

import pytest

from harness.border import Border, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal

CONTAINERS, MOST_SECONDS_EACH = 8, 0.1


def all_threads_seconds(kestrel: Kestrel) -> float:
    fields = Path(f"/proc/{kestrel.process.pid}/stat").read_text().rsplit(")")[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.timed
@pytest.mark.parametrize("routes, links", [(500_000, 0), (0, 2000)])
def test_container_churn(network: Network, routes: int, links: int) -> None:
    border, inside = Border(network), network.host()
    kestrel = border.kestrel
    kestrel.neighbors.pop()

    def add(numbers: Iterable[int]) -> None:
        for host, line in ((border.host, "link add pod{0} up type veth peer name in{0} netns "
                            f"/proc/{os.getpid()}/fd/{inside.descriptor}"),
                           (inside, "link set in{0} up")):
            host.ip(*map(line.format, numbers))

    for first in range(1000, 1000 + links, 100):
        add(range(first, first + 100))
    time.sleep(links / 200)  # Linux reports carriers at its own pace
    start_with(kestrel, border.first, border.second)
    for first in range(0, routes, 1000):
        border.first.announce(*(f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"
                                for n in range(first, first + 1000)))
    end_table(border.first)
    end_table(border.second)
    wait_equal(lambda: kestrel.summary()["kernel_routes"], routes, patience=90)
    time.sleep(3)
    before = all_threads_seconds(kestrel)
    for number in range(CONTAINERS):
        add([number])
        border.host.ip(f"address add 172.20.{number}.1/30 dev pod{number}",
                       f"route add 172.21.0.{number} dev pod{number}")
        time.sleep(0.5)
        border.host.ip(f"link del pod{number}")
        time.sleep(0.5)
    each = (all_threads_seconds(kestrel) - before) / CONTAINERS
    print(f"{routes} routes, {links} links: {each:.3f} s for each container")
    assert each < MOST_SECONDS_EACH
