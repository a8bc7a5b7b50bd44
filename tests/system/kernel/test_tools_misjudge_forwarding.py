"""What `announce` and `drain` say about this router's packets must be what Linux does with them."""

from harness.border import INSIDE, PREFIX, Border, end_table
from harness.kernel import gateway_to
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


def own_request(network: Network, table: int) -> None:
    border = Border(network)
    border.kestrel.more_config += f"table = {table}\n"
    border.host.ip(f"route add {PREFIX} via 10.0.0.99",
                   "rule add pref 100 lookup main suppress_prefixlength 0",
                   "rule add pref 200 lookup 100")
    border.start()
    answer = border.kestrel.query("announce", f"{INSIDE}/32", "blackhole")[0]
    border.kestrel.wait_settled()
    assert answer["forwarded_here"] == bool(gateway_to(border.host, INSIDE))


def test_own_request_is_still_forwarded(network: Network) -> None:
    own_request(network, 100)


def test_own_request_is_still_forwarded_control(network: Network) -> None:
    own_request(network, 254)


def drain(network: Network, client_offers: bool) -> None:
    border = Border(network)
    client = Speaker(network, 64510).attach(border.kestrel, "route-server-client")
    border.start()
    client.connect(border.kestrel)
    end_table(client)
    border.first.announce(PREFIX)
    if client_offers:
        client.announce(PREFIX)
    wait_equal(lambda: len(border.kestrel.query("show", "route", PREFIX)), 1 + client_offers)
    border.customer.wait_route(PREFIX)
    lines = border.kestrel.query("drain", border.first.address, "--wait", "0")
    border.wait_gateway(INSIDE, None)
    border.customer.wait_withdrawn(PREFIX)
    assert {"prefix": PREFIX} in lines, lines


def test_drain_takes_a_clients_route_for_a_way(network: Network) -> None:
    drain(network, client_offers=True)


def test_drain_takes_a_clients_route_for_a_way_control(network: Network) -> None:
    drain(network, client_offers=False)
