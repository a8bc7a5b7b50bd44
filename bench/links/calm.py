"""Counts suspicions on many working links side by side, which lose packets independently."""

import time

from forwarding.testbed import Table, write_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

from .fiber import Fiber


def false_suspicions(links: int, seconds: float, path: tuple[float, float], has_bfd: bool,
                     routes: int) -> tuple[int, float]:
    """Also returns the fiber's longest stall. One end sends `routes` again and again."""
    with Network() as network:
        ends = [Kestrel(network, 64500 + side) for side in range(2)]
        fiber = Fiber(network, ends[1].host, *path)
        ends[0].settings["originate_file"] = str(
            write_prefixes(ends[0].host, Table.of_size(routes).all()))
        for side, (end, other) in enumerate(zip(ends, reversed(ends))):
            end.host.ip(f"route add local 172.{16 + side}.0.0/16 dev lo",
                        f"route add 172.{17 - side}.0.0/16 via {other.address}")
            for link in range(1, links + 1):
                suffix = f"{link >> 8}.{link & 255}"
                end.add_neighbor(other, "peer", address=f"172.{17 - side}.{suffix}",
                                 local_address=f"172.{16 + side}.{suffix}", route_groups=False,
                                 **({} if has_bfd else {"bfd": False}))
            end.start()
        for end in ends:
            wait_equal(lambda: {(each["state"], each["bfd"])
                                for each in end.query("show", "neighbors")},
                       {("established", "up" if has_bfd else None)})
        end_at = time.monotonic() + seconds
        while time.monotonic() < end_at:
            for neighbor in ends[1].neighbors if routes else []:
                ends[1].ctl("refresh", neighbor["address"])
            time.sleep(1)
        return sum(end.summary()["suspicions"] for end in ends), fiber.longest_stall
