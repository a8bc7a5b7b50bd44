"""A backup that ties with a reflected route makes no flap (bug 817).

A router and a reflector send each other backups, and each has a provider. So has the reflector's
client. One rule, at the router, prefers what comes from the reflector.
"""

import time

import pytest

from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


@pytest.mark.parametrize("has_tie", [True, False], ids=["trigger", "control"])
def test_the_routes_settle(network: Network, has_tie: bool) -> None:
    router, reflector, client = routers = [Kestrel(network) for _ in range(3)]
    router.more_config = "[[policy.preferred]]\nset_preference = 200\n"
    router.add_neighbor(reflector, None, send_backup=True, **{"import": "preferred"})
    reflector.add_neighbor(router, None, send_backup=True)
    reflector.add_neighbor(client, None, reflector_client=True)
    client.add_neighbor(reflector, None)
    providers = [Speaker(network, 64501 + index).attach(one, "provider")
                 for index, one in enumerate(routers)]
    customer = Speaker(network, 64509).attach(router, "customer")
    for one in routers:
        one.start()
    for speaker, one in (*zip(providers, routers), (customer, router)):
        speaker.connect(one)
        end_table(speaker)
    reflector.wait_established(router, client)
    providers[2].announce(PREFIX, path=(64503, 64511))
    wait_equal(router.routes, {PREFIX: (64503, 64511)})
    providers[1].announce(PREFIX, path=(64502, 64510, 64512, 64511))
    providers[0].announce(PREFIX, path=(64501, 64511) if has_tie else (64501, 64510, 64511))
    time.sleep(10)

    changes, updates = router.summary()["changes"], len(customer.session.updates)
    time.sleep(5)
    later = router.summary()["changes"], len(customer.session.updates)
    assert later == (changes, updates)
