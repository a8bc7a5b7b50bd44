"""A backup stays behind a route whose preference only a reflector has raised (bug 642).

Two borders send backups to the two reflectors of a cluster. The spare border has the shorter path.
"""

import pytest

from harness.border import INSIDE, PREFIX, end_table
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


def preference(value: int) -> str:
    return f"[[policy.rule]]\nset_preference = {value}\n"


class Cluster:
    """A border's link is a relationship, and the preference that a rule gives it, if any."""

    def __init__(self, network: Network, main: tuple[str, int | None],
                 spare: tuple[str, int | None], add_path: bool = False) -> None:
        self.reflectors = [Kestrel(network, cluster_id="10.9.9.9") for _ in range(2)]
        self.main, self.spare = self.borders = Kestrel(network), Kestrel(network)
        self.exits = [Speaker(network, 64501), Speaker(network, 64502)]
        for border, link, (relationship, value) in zip(self.borders, self.exits, (main, spare)):
            border.more_config = "[fib]\n" + (preference(value) if value is not None else "")
            link.attach(border, relationship, **({} if value is None else {"import": "rule"}))
            for reflector in self.reflectors:
                reflector.add_neighbor(border, None, reflector_client=True,
                                       add_path="send" if add_path else "off")
                border.add_neighbor(reflector, None, send_backup=True, add_path="receive")

    def start(self) -> None:
        for router in (*self.reflectors, *self.borders):
            router.start()
        for border, link in zip(self.borders, self.exits):
            link.connect(border)
            end_table(link)
            border.wait_established(*self.reflectors)
        self.exits[0].announce(PREFIX, path=(64501, 64510, 64511))
        self.exits[1].announce(PREFIX, path=(64502, 64511))
        for reflector in self.reflectors:
            wait_equal(lambda: len(reflector.query("show", "route", PREFIX)), 2)

    def prefer_main_at_one_reflector(self, value: int) -> None:
        self.reflectors[0].more_config = preference(value)
        self.reflectors[0].neighbors[0]["import"] = "rule"
        self.reflectors[0].reload()
        wait_equal(lambda: gateway_to(self.spare.host, INSIDE), self.main.address)

    def gateways(self) -> list[str | None]:
        return [gateway_to(border.host, INSIDE) for border in self.borders]


@pytest.mark.parametrize("main, spare, rule", [
    (("provider", None), ("provider", None), 200),
    (("provider", 50), ("provider", 50), 200),
    (("provider", None), ("peer", None), 250),
    (("customer", None), ("customer", None), 350)],
    ids=["providers", "low_providers", "provider_and_peer", "customers"])
@pytest.mark.parametrize("add_path", [False, True])
def test_a_rule_that_is_being_rolled_out(network: Network, main: tuple[str, int | None],
                                         spare: tuple[str, int | None], rule: int,
                                         add_path: bool) -> None:
    cluster = Cluster(network, main, spare, add_path)
    cluster.start()
    cluster.prefer_main_at_one_reflector(rule)
    wait_equal(cluster.gateways, [cluster.exits[0].address, cluster.main.address])

    cluster.exits[0].withdraw(PREFIX)
    wait_equal(cluster.gateways, [cluster.spare.address, cluster.exits[1].address])


@pytest.mark.parametrize("add_path", [False, True])
def test_a_rule_that_contradicts_the_borders(network: Network, add_path: bool) -> None:
    cluster = Cluster(network, ("provider", 50), ("provider", None), add_path)
    cluster.start()
    cluster.prefer_main_at_one_reflector(200)
    wait_equal(cluster.gateways, [cluster.exits[0].address, cluster.main.address])


@pytest.mark.parametrize("customers, peers", [(300, 200), (400, 300)])
def test_a_customers_backup_stays_ahead_of_a_peers_route(network: Network, customers: int,
                                                         peers: int) -> None:
    """The provider would otherwise get a withdrawal when the main link fails."""
    cluster = Cluster(network, ("customer", customers + 50), ("customer", customers), add_path=True)
    cluster.main.more_config += f"[[policy.peers]]\nset_preference = {peers}\n"
    peer = Speaker(network, 64503).attach(cluster.main, "peer", **{"import": "peers"})
    provider = Speaker(network, 64504).attach(cluster.main, "provider")
    cluster.start()
    for speaker in (peer, provider):
        speaker.connect(cluster.main)
        end_table(speaker)
    peer.announce(PREFIX)
    wait_equal(provider.routes, {PREFIX: (64500, 64501, 64510, 64511)})
    wait_equal(lambda: sorted(route["preference"]
                              for route in cluster.main.query("show", "route", PREFIX)),
               [peers, customers, customers, customers + 50])

    cluster.exits[0].withdraw(PREFIX)
    wait_equal(provider.routes, {PREFIX: (64500, 64502, 64511)})
    assert not any(update.withdrawn for update in provider.session.updates)


def test_a_backup_with_preference_zero_is_still_sent(network: Network) -> None:
    cluster = Cluster(network, ("provider", None), ("provider", 0))
    cluster.start()
    wait_equal(cluster.gateways, [cluster.exits[0].address, cluster.main.address])
    for reflector in cluster.reflectors:
        reflector.wait_settled()
        assert reflector.neighbor(cluster.spare)["accepted"] == 1


@pytest.mark.parametrize("has_rule_above", [True, False], ids=["above", "below"])
def test_a_rule_in_a_hierarchy_of_reflectors(network: Network, has_rule_above: bool) -> None:
    """The main border is a client of the lower reflector, and the spare of the upper one."""
    upper, lower, main, spare = routers = [Kestrel(network) for _ in range(4)]
    for reflector, client in (upper, lower), (upper, spare), (lower, main):
        reflector.add_neighbor(client, None, reflector_client=True, add_path="both")
        client.add_neighbor(reflector, None, add_path="both", send_backup=client is not lower)
    lower.neighbors[0]["reflector_client"] = True
    main.more_config = spare.more_config = "[fib]\n"
    ruler, keys = (upper, upper.neighbors[0]) if has_rule_above else (lower, lower.neighbors[1])
    ruler.more_config, keys["import"] = preference(200), "rule"
    first, second = (Speaker(network, asn).attach(border, "provider")
                     for asn, border in ((64501, main), (64502, spare)))
    for router in routers:
        router.start()
    for link, border in (first, main), (second, spare):
        link.connect(border)
        end_table(link)
    second.announce(PREFIX, path=(64502, 64511))
    wait_equal(main.routes, {PREFIX: (64502, 64511)})
    first.announce(PREFIX, path=(64501, 64510, 64511))
    wait_equal(lambda: [gateway_to(border.host, INSIDE) for border in (main, spare)],
               [first.address, main.address])


@pytest.mark.parametrize("for_main, are_mutual", [(300, True), (200, False)])
def test_an_upper_reflector_ranks_both_borders(network: Network, for_main: int,
                                               are_mutual: bool) -> None:
    """Its rule for the spare border overwrites whatever preference that border sends (bug 810)."""
    upper, lower, main, spare = routers = [Kestrel(network) for _ in range(4)]
    for reflector, client in (upper, lower), (upper, spare), (lower, main):
        reflector.add_neighbor(client, None, reflector_client=True, add_path="both")
        client.add_neighbor(reflector, None, add_path="both", send_backup=True)
    lower.neighbors[0]["reflector_client"] = are_mutual
    main.more_config = spare.more_config = "[fib]\n"
    for keys, name, value in zip(upper.neighbors, ("main", "spare"), (for_main, 200)):
        upper.more_config += f"[[policy.{name}]]\nset_preference = {value}\n"
        keys["import"] = name
    first, second = (Speaker(network, asn).attach(border, "provider")
                     for asn, border in ((64501, main), (64502, spare)))
    for router in routers:
        router.start()
    for link, border in (first, main), (second, spare):
        link.connect(border)
        end_table(link)
    first.announce(PREFIX, path=(64501, 64511))
    wait_equal(lambda: gateway_to(spare.host, INSIDE), main.address)
    second.announce(PREFIX, path=(64502, 64510, 64511))

    wait_equal(lambda: [route["preference"] for route in main.query("show", "route", PREFIX)],
               [100, 99])
    wait_equal(lambda: [gateway_to(border.host, INSIDE) for border in (main, spare)],
               [first.address, main.address])
