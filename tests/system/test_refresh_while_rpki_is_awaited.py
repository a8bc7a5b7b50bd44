"""After a reload turns RPKI on, a working route that is sent again stays in use."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = [tables.prefix(index) for index in range(1000)]


@pytest.mark.parametrize("case", ["refresh", "providers_reload"])
@pytest.mark.parametrize("has_cache_from_the_start", [False, True])
def test_working_routes_stay_while_rpki_is_awaited(network: Network, case: str,
                                                   has_cache_from_the_start: bool) -> None:
    kestrel, provider = Kestrel(network), Kestrel(network, 64501, originate=PREFIXES)
    kestrel.add_neighbor(provider, "provider")
    provider.add_neighbor(kestrel, "customer")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    caches = f'[rpki]\ncaches = ["{network.host().ipv4}:323"]\n'  # it is not up yet
    kestrel.more_config = caches * has_cache_from_the_start
    provider.start()
    start_with(kestrel, customer)
    wait_equal(lambda: len(customer.routes()), len(PREFIXES))

    kestrel.neighbors[0]["import"] = "rpki"
    kestrel.more_config = caches + '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"'
    kestrel.reload()
    time.sleep(1)
    if case == "refresh":
        kestrel.ctl("refresh", provider.address)
    else:
        provider.neighbors[0]["export"] = "tag"
        provider.more_config = "[[policy.tag]]\nadd_communities = '7:1'\n"
        provider.reload()
    time.sleep(3)
    assert len(customer.routes()) == len(PREFIXES)
    assert not any(update.withdrawn for update in customer.session.updates)


@pytest.mark.parametrize("place", ["import", "export"])
def test_only_routes_that_were_in_use_pass_while_rpki_is_awaited(network: Network,
                                                                 place: str) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)
    kept, taken_over, new = PREFIXES[:3]
    for prefix in kept, taken_over:
        provider.announce(prefix, path=[64501, 7])
        customer.wait_route(prefix)

    kestrel.neighbors[place == "export"][place] = "rpki"
    kestrel.more_config = (f'[rpki]\ncaches = ["{network.host().ipv4}:323"]\n'
                           '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"')
    kestrel.reload()
    kestrel.ctl("reset", provider.address)
    wait_equal(customer.routes, {})
    provider.connect(kestrel)
    provider.announce(new, path=[64501, 7])
    provider.announce(taken_over, path=[64501, 8])
    provider.announce(kept, path=[64501, 9, 7])
    customer.wait_route(kept)
    time.sleep(1)  # `wait settled` would wait for the records
    assert set(customer.routes()) == {kept}


@pytest.mark.parametrize("place", ["import", "export"])
@pytest.mark.parametrize("origin", [8, pytest.param(7, id="control")])
def test_a_clients_second_choice_stays_while_rpki_is_awaited(
        network: Network, place: str, origin: int) -> None:
    prefix = PREFIXES[0]
    server = Kestrel(network)
    best, second, reader = (Speaker(network, asn).attach(server, "route-server-client")
                            for asn in (64501, 64502, 64503))
    start_with(server, best, second, reader)
    not_to_reader = {8: bytes(2) + reader.asn.to_bytes(2, "big")}  # the community 0:64503
    best.announce(prefix, path=[64501, 7], more=not_to_reader)
    second.announce(prefix, path=[64502, 9, origin])
    assert reader.wait_route(prefix).path == (64502, 9, origin)
    server.wait_settled()

    for neighbor in server.neighbors:
        neighbor[place] = "rpki"
    server.more_config = (f'[rpki]\ncaches = ["{network.host().ipv4}:323"]\n'  # it is not up yet
                          '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"')
    server.reload()
    time.sleep(1)
    if place == "import":
        second.announce(prefix, path=[64502, 9, origin])  # as after a refresh
    time.sleep(3)
    assert prefix in reader.routes()


@pytest.mark.parametrize("place", ["import", "export"])
def test_a_widened_test_withdraws_nothing_while_rpki_is_awaited(network: Network,
                                                                place: str) -> None:
    spared = '[[policy.rpki]]\nif.origin_as = 64501\nthen = "accept"\n'
    test = '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n'
    caches = f'[rpki]\ncaches = ["{network.host().ipv4}:323"]\n'  # it is not up yet
    working, new = PREFIXES[:2]
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    kestrel.neighbors[place == "export"][place] = "rpki"
    kestrel.more_config = caches + spared + test
    start_with(kestrel, provider, customer)
    provider.announce(working)
    customer.wait_route(working)

    kestrel.more_config = caches + test
    kestrel.reload()
    provider.announce(new, working, path=[64501, 64501])

    wait_equal(lambda: customer.routes().get(working), (64500, 64501, 64501))
    assert not any(update.withdrawn for update in customer.session.updates)
    assert new not in customer.routes()
