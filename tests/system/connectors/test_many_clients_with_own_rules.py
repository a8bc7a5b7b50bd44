"""Clients that share a route server's work still get just what their own rules allow."""

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

CLIENTS = 48  # the server remembers its results for only 32 rules
PREFIXES = [tables.prefix(n) for n in range(CLIENTS)]


def test_each_edit_reaches_each_client(network: Network) -> None:
    server = Kestrel(network, hold_time=90)
    sources = [Speaker(network, 100 + n).attach(server, "route-server-client") for n in range(2)]
    clients = [Speaker(network, 200 + n).attach(server, "route-server-client", export=f"own{n}")
               for n in range(CLIENTS)]

    def set_rules(first: str, condition: str) -> None:
        server.more_config = "[policy]\n" + "".join(
            f"own{n} = [{{{first}}}, {{then = 'reject', "
            + condition.format(n=n, prefix=PREFIXES[n], hop=sources[n % 2].address) + "}]\n"
            for n in range(CLIENTS))

    set_rules("set_med = 1", "unless.origin_as = 1")
    start_with(server, *sources, *clients)
    offered = [set(PREFIXES[n::2]) for n in range(2)]
    for n, source in enumerate(sources):
        source.announce(*sorted(offered[n]), more={wire.COMMUNITIES: wire.u16(1, n)})
    everything = set(PREFIXES)
    edits: list[tuple[str, str, dict[int, set[str]]]] = [
        ("set_med = 1", "if.prefix = '{prefix}'", {n: {PREFIXES[n]} for n in range(CLIENTS)}),
        ("set_med = 1", "if.next_hop = '{hop}/32'", {n: offered[n % 2] for n in range(CLIENTS)}),
        ("add_communities = '1:40'", "if.community = '1:{n}'",
         {0: offered[0], 1: offered[1], 40: everything}),
        ("remove_communities = '1:0'", "if.community = '1:{n}'", {1: offered[1]}),
        ("remove_communities = '1:0'", "unless.community = '1:{n}'",
         dict.fromkeys(range(CLIENTS), everything) | {1: offered[0]})]
    for first, condition, refused in edits:
        set_rules(first, condition)
        server.reload()
        wait_equal(lambda: [set(client.routes()) for client in clients],
                   [everything - refused.get(n, set()) for n in range(CLIENTS)])
