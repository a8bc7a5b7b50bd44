"""A provider of another make withdraws its whole table. How long do packets still go to it?"""

import time
from collections.abc import Sequence

from harness import origins, probe
from harness.cable import Cable
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.waiting import wait_for

from .failover import wait_until_idle
from .subjects import Subject

PROBED_ADDRESSES = 300


def measure(network: Network, subject: Subject, runs: Sequence[origins.Run], version: int,
            withdrawals: int, closes: bool) -> tuple[float, float]:
    """That many providers withdraw in turn, a second apart, or close their sessions.

    Gives the seconds from the last one's start, and those that loading the tables took, within one.
    """
    providers = [Speaker(network, 64501 + index) for index in range(withdrawals + 1)]
    tables = [origins.announcements(each, runs, lambda _: [each.asn]) for each in providers]
    updates = origins.withdrawals(runs)
    sender = network.host()
    door = Cable(1, subject.host, sender).near
    forward_packets(subject.host)
    subject.start(providers)
    wait_for(lambda: subject.host.run("ss", "--no-header", "--listening", "--tcp", "sport = :179"),
             "the router to listen")
    load_began = time.monotonic()
    for provider, table in zip(providers, tables):
        provider.connect(subject.router)
        origins.send_table(provider, table)
    wait_until_idle(subject.host)
    load_seconds = time.monotonic() - load_began - 1

    sources = [probe.source(sender, door.ipv4 if version == 4 else door.ipv6, version)]
    addresses = [*origins.sample(runs, PROBED_ADDRESSES)]
    first, last = (probe.sink(each.host, version) for each in (providers[0], providers[-1]))
    probe.Probe(sender, addresses, sources, [first]).finish()
    stream = probe.Probe(sender, addresses, sources, [last], [first])
    for provider in providers[:-1]:
        time.sleep(1)
        started_ns = time.time_ns()
        if closes:
            provider.disconnect()
        else:
            provider.send(updates)
    wait_until_idle(subject.host)
    return (max(flow.repaired_ns for flow in stream.finish()) - started_ns) / 1e9, load_seconds
