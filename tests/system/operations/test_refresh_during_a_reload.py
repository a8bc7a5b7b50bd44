"""A route that both files keep from a client must not reach it if it asks for the table then."""

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CLIENT = "route-server-client"
BAD_ORIGIN = 666
REJECT, ACCEPT = f'if.origin_as = {BAD_ORIGIN}\nthen = "reject"\n', 'then = "accept"\n'
SIZE = 60_000
# They only make the walk last some tenths of a second, as a full table would.
BOGONS = "".join(f'[[policy.in]]\nif.path_contains = {asn}\nthen = "reject"\n'
                 for asn in range(1000, 1500))


def test_a_rule_moves_from_export_to_import(network: Network) -> None:
    def write_rules(on_import: str, on_export: str) -> None:
        server.more_config = (f"{BOGONS}[[policy.in]]\n{on_import}[[policy.out]]\n{on_export}"
                              '[[policy.nothing]]\nthen = "reject"\n')

    server = Kestrel(network, 100, hold_time=90)
    keys = {"import": "in", "export": "nothing"}
    *members, hijacker, listener = [Speaker(network, 301 + n).attach(server, CLIENT, **keys)
                                    for n in range(5)]
    server.neighbors[-1]["export"] = "out"
    write_rules(ACCEPT, REJECT)
    start_with(server, *members, hijacker, listener)
    for member in members:
        member.send(tables.announcements(member, range(SIZE), 2))
    hijacker.announce(*map(tables.prefix, range(0, SIZE, 100)), path=[hijacker.asn, BAD_ORIGIN])
    for member in members:
        wait_equal(lambda: server.neighbor(member)["received"], SIZE)
    wait_equal(lambda: len(listener.session.routes), SIZE)
    server.wait_settled()

    write_rules(REJECT, ACCEPT)
    listener.session.routes.clear()
    server.reload()
    listener.send(wire.route_refresh(4))
    wait_equal(lambda: len(listener.session.routes), SIZE)
    assert not {prefix for update in listener.session.updates
                for prefix, route in update.announced.items() if route.path[-1] == BAD_ORIGIN}
