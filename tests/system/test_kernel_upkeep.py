"""What Linux takes away by itself comes back, and small events cost no walk of the table."""

import re
from pathlib import Path

import pytest

from harness import tables, wire
from harness.border import PREFIX, PREFIX6, Border, withdrawn_from
from harness.kernel import kernel_prefixes
from harness.network import Network, small_pages
from harness.paths import SANITIZED
from harness.speaker import Speaker
from harness.threads import is_asleep
from harness.waiting import wait_equal, wait_for

BOUNCE = ["ip link set lo down", "ip link set lo up"]


@pytest.mark.parametrize("commands", [
    BOUNCE, BOUNCE[:1], ["sysctl net.ipv6.conf.lo.disable_ipv6=1"], ["ip link set lo mtu 1000"],
    ["ip address delete ::1/128 dev lo", *BOUNCE]], ids=" && ".join)
def test_discard_routes_outlive_the_loopback(network: Network, commands: list[str]) -> None:
    border = Border(network)
    own = {"203.0.113.0/24", "2001:db9::/32"}
    border.kestrel.settings["originate"] = sorted(own)
    allowed = border.host.write("allowed", f"{PREFIX}\n{PREFIX6}\n")
    border.kestrel.neighbors[2] |= {"blackhole": True, "allow_prefixes_file": str(allowed)}
    border.start()
    for prefix in (PREFIX, PREFIX6):
        border.customer.announce(prefix, more={wire.COMMUNITIES: wire.u16(65535, 666)})
    expected = own | {PREFIX, PREFIX6}
    wait_equal(lambda: set(border.first.routes()), own)
    for command in commands:
        wait_equal(lambda: kernel_prefixes(border.host), expected)
        border.host.run(*command.split())
    wait_equal(lambda: kernel_prefixes(border.host), expected)
    wait_equal(lambda: border.kestrel.summary()["kernel_routes"], len(expected))
    assert not withdrawn_from(border.first)


@pytest.mark.skipif(SANITIZED, reason="the sanitizers have their own allocator")
@pytest.mark.parametrize("has_own_route", [False, True], ids=["in a subnet", "on a device route"])
def test_a_caller_from_a_range_does_not_cost_a_walk_of_the_table(network: Network,
                                                                 has_own_route: bool) -> None:
    border = Border(network)
    kestrel = border.kestrel
    kestrel.neighbors[2]["relationship"] = "peer"
    kestrel.neighbors.append({"range": "10.0.0.0/8", "asn": 64509, "relationship": "peer"})
    callers = [Speaker(network, 64509) for _ in range(8)]
    for index, caller in enumerate(callers if has_own_route else []):
        caller.host.ip(f"address add 10.1.0.{index + 1}/32 dev eth0",
                       f"route add {kestrel.address} dev eth0 src 10.1.0.{index + 1}")
        border.host.ip(f"route add 10.1.0.{index + 1} dev eth0")
    with small_pages():
        border.start()
    border.first.send(tables.announcements(border.first, range(30_000), per_set=1))
    wait_equal(lambda: kestrel.summary()["kernel_routes"], 30_000)
    kestrel.wait_settled()
    process = Path(f"/proc/{kestrel.process.pid}")

    def kib_touched_by(caller: Speaker) -> int:
        for order in "24":  # 2 clears the marks, and 4 the TLB
            (process / "clear_refs").write_text(order)
        caller.dial_until_greeted(kestrel)
        wait_for(lambda: is_asleep(kestrel.process.pid), "the daemon to rest")
        heap = (process / "smaps").read_text().partition("[heap]")[2]
        return int(re.findall(r"Referenced: *(\d+)", heap)[0])
    touched = [kib_touched_by(caller) for caller in callers]
    print(f"KiB of the heap that each caller touched: {touched}")
    assert min(touched) < 600  # timers run in some of the turns
