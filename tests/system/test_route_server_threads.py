"""A route server with enough clients for its writer threads."""

import os

from harness import tables
from harness.control_groups import WITHOUT_A_QUOTA
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import threads_named
from harness.waiting import wait_equal

SIZE = 400


def test_many_clients_get_the_right_routes_through_churn_losses_and_reloads(
        network: Network) -> None:
    server = Kestrel(network, 64500)
    members = [Speaker(network, 65000 + number).attach(server, "route-server-client")
               for number in range(72)]  # more than one bank
    first, second, *readers = members
    start_with(server, *members, wrapper=WITHOUT_A_QUOTA)

    def expect(sender: Speaker, version: int) -> None:
        routes = {tables.prefix(index): (sender.asn, 100_000 + index // 20 * 20, version)
                  for index in range(SIZE)}
        for reader in readers:
            wait_equal(reader.routes, routes)

    second.send(tables.announcements(second, range(SIZE), version=9))
    for version in range(1, 5):
        first.send(tables.announcements(first, range(SIZE), version=version))
        readers.pop(0).disconnect()
        server.neighbors[-1]["description"] = f"version {version}"
        server.reload()
        expect(first, version)
    first.disconnect()
    expect(second, 9)
    assert threads_named(server.process.pid, "writer") or len(os.sched_getaffinity(0)) == 1
