"""Multipath and the nearest exit. Both providers offer the whole table."""

import json
import time

from harness.network import Host, Network
from harness.waiting import wait_for

from .failover import fail_primary, spread, wait_until_idle
from .subjects import BirdSubject, KestrelSubject, loopback_of
from .testbed import Table, Testbed, kernel_route_count

PROBES = 500
PATIENCE = 600


def _start_providers(testbed: Testbed) -> None:
    for provider in testbed.providers:
        provider.daemon.start()
    for provider in testbed.providers:
        provider.daemon.wait_settled()


def _all_have_two_hops(host: Host, addresses: list[str]) -> bool:
    lookups = "\n".join(f"route get fibmatch {address}" for address in addresses)
    lines = host.attempt("ip", "-json", "-batch", "-", stdin=lookups).stdout.splitlines()
    return sum("nexthops" in json.loads(line)[0] for line in lines) == len(addresses)


def multipath(network: Network, subject: KestrelSubject | BirdSubject, size: int) -> str:
    """Installs a table that two providers share, and then silences one."""
    table = Table(Table.of_size(size).all(), [])
    addresses = spread(table.all(), PROBES)
    testbed = Testbed(network, subject.host, table)
    _start_providers(testbed)
    subject.shares = True
    subject.start(testbed.providers)
    wait_for(lambda: kernel_route_count(subject.host) > size
             and _all_have_two_hops(subject.host, addresses), "two next hops each", PATIENCE)
    done_ns = time.time_ns()
    up_ns = max(each.daemon.query("show", "neighbors")[0]["last_up_ns"]
                for each in testbed.providers)
    wait_until_idle(subject.host)
    failed_ns, repaired_ns = fail_primary(testbed, addresses, "silence")
    assert PROBES / 3 < len(repaired_ns) < 2 * PROBES / 3, "the traffic was not shared"
    testbed.check_all_reach(table.all(), testbed.backup)
    return (f"install {(done_ns - up_ns) / 1e9:.1f} s, failover "
            f"{(max(repaired_ns) - failed_ns) / 1e6:.0f} ms after the last BFD packet")


def cost_change(network: Network, subject: KestrelSubject | BirdSubject, size: int) -> str:
    """Raises the cost to the nearer provider's next hop above the other's."""
    table = Table(Table.of_size(size).all(), [])
    testbed = Testbed(network, subject.host, table)
    for provider, cost in zip(testbed.providers, (10, 20)):
        provider.daemon.neighbors[0]["export"] = "loopback"
        provider.daemon.more_config = (
            f'[[policy.loopback]]\nset_next_hop = "{loopback_of(provider)}"')
        subject.set_cost(provider, cost)
    _start_providers(testbed)
    subject.start(testbed.providers)
    wait_for(lambda: kernel_route_count(subject.host) > size, "a full kernel", PATIENCE)
    wait_until_idle(subject.host)
    probe = testbed.probe(spread(table.all(), PROBES), testbed.backup)
    time.sleep(1)
    changed_ns = time.time_ns()
    subject.set_cost(testbed.primary, 30)
    flows = probe.finish()
    assert all(flow.at_other for flow in flows), "the nearer provider was not in use"
    testbed.check_all_reach(table.all(), testbed.backup)
    return f"moved in {(max(flow.repaired_ns for flow in flows) - changed_ns) / 1e9:.1f} s"
