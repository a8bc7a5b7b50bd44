"""A route that both the old file and the new keep from a client must not reach it in between."""

import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CLIENT = "route-server-client"
BAD_ORIGIN = 666
REJECT, ACCEPT = f'if.origin_as = {BAD_ORIGIN}\nthen = "reject"\n', 'then = "accept"\n'
SIZE = 20_000


def leaked(network: Network, steps: list[tuple[str, str]]) -> int:
    def write_rules(on_import: str, on_export: str) -> None:
        server.more_config = f"[[policy.in]]\n{on_import}[[policy.out]]\n{on_export}"

    server = Kestrel(network, 100, hold_time=90)
    keys = {"import": "in", "export": "out"}
    *members, hijacker, listener = [Speaker(network, 301 + n).attach(server, CLIENT, **keys)
                                    for n in range(5)]
    write_rules(ACCEPT, REJECT)
    start_with(server, *members, hijacker, listener)
    prefixes = [f"{20 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24" for i in range(SIZE)]
    for member in members:
        member.send(b"".join(member.announcement(prefixes[i:i + 2], [member.asn, 500, 1000 + i])
                             for i in range(0, SIZE, 2)))
    hijacker.announce(*prefixes[::100], path=[hijacker.asn, BAD_ORIGIN])  # shorter, so it wins
    for member in members:
        wait_equal(lambda: server.neighbor(member)["received"], SIZE)
    time.sleep(1)
    server.wait_settled()
    for step in steps:
        write_rules(*step)
        server.reload()
        server.wait_settled()
    wait_equal(lambda: len(listener.session.routes), SIZE)
    time.sleep(2)
    server.kill()
    assert len(listener.session.routes) == SIZE
    return len({prefix for update in listener.session.updates
                for prefix, route in update.announced.items() if route.path[-1] == BAD_ORIGIN})


def test_rule_moves_from_export_to_import(network: Network) -> None:
    assert leaked(network, [(REJECT, ACCEPT)]) == 0


def test_rule_moves_from_import_to_export(network: Network) -> None:
    assert leaked(network, [(REJECT, REJECT), (REJECT, ACCEPT), (ACCEPT, REJECT)]) == 0
