"""What a route server's own kernel makes of a provider's route is nothing to its clients."""

import time

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def learn_from_a_provider_too(network: Network, metric_of_static_route: int) -> None:
    server = Kestrel(network)
    server.more_config = "[fib]\n"
    one, other = (Speaker(network, asn).attach(server, "route-server-client")
                  for asn in (64501, 64502))
    provider = Speaker(network, 64503).attach(server, "provider")
    server.host.ip(f"route add {PREFIX} via {provider.address} metric {metric_of_static_route}")
    start_with(server, one, other, provider)
    for speaker in (one, other, provider):
        end_table(speaker)
    one.announce(PREFIX)
    other.wait_route(PREFIX)

    provider.announce(PREFIX)

    wait_equal(server.routes, {PREFIX: (64503,)})
    time.sleep(2)
    wait_equal(other.routes, {PREFIX: (64501,)})


def test_refused_route_hides_clients_route(network: Network) -> None:
    learn_from_a_provider_too(network, metric_of_static_route=32)  # Kestrel's own


def test_refused_route_hides_clients_route_control(network: Network) -> None:
    learn_from_a_provider_too(network, metric_of_static_route=33)


def test_clients_get_a_second_choice_while_a_customers_route_is_refused(network: Network) -> None:
    server = Kestrel(network)
    server.more_config = "[fib]\n"
    one, other = (Speaker(network, asn).attach(server, "route-server-client")
                  for asn in (64501, 64502))
    customer = Speaker(network, 64503).attach(server, "customer")
    server.host.ip(f"route add {PREFIX} via {customer.address} metric 35")
    start_with(server, one, other, customer)
    for speaker in (one, other, customer):
        end_table(speaker)
    customer.announce(PREFIX)
    wait_equal(server.routes, {PREFIX: (64503,)})

    for path in [64501], [64501, 7]:
        one.announce(PREFIX, path=path)
        wait_equal(other.routes, {PREFIX: tuple(path)})
    assert server.paths("advertised", other.address) == {PREFIX: (64501, 7)}

    server.host.ip(f"route del {PREFIX} via {customer.address} metric 35")
    for client in one, other:
        wait_equal(client.routes, {PREFIX: (64500, 64503)})
