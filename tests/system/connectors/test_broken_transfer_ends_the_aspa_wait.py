"""An answer in a version of RTR that was only guessed does not end the wait for ASPA records."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

GOOD, LEAK = "20.0.0.0/24", "20.0.1.0/24"
ROAS = [(GOOD, 24, 64501), (LEAK, 24, 64510)]
ASPAS = {64510: [64511]}  # so AS 64501 is no provider of it
TRANSFER_SECONDS = 0.5


@pytest.mark.parametrize("breaks", [True, False], ids=["trigger", "control"])
def test_a_leak_waits_for_the_aspas(network: Network, breaks: bool) -> None:
    cache = ScriptedCache(network)
    kestrel = Kestrel(network)
    kestrel.more_config = (f'[rpki]\ncaches = "{cache.endpoint}"\n'
                           '[[policy.aspa]]\nif.aspa = "invalid"\nthen = "reject"\n')
    customer = Speaker(network, 64501).attach(kestrel, "customer", **{"import": "aspa"})
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.announce(GOOD)
    customer.announce(LEAK, path=(64501, 64510))
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 2)

    if breaks:
        assert cache.next_query() == 2
        cache.connection.close()
    version = 0
    while version != 2:  # like any cache, it answers in the version of the query
        version = cache.next_query()
        time.sleep(TRANSFER_SECONDS)
        cache.answer(version, ROAS, ASPAS if version == 2 else None)

    wait_equal(lambda: kestrel.query("show", "rpki")[0]["aspas"], 1)
    wait_equal(lambda: set(provider.routes()), {GOOD})
    assert not [update for update in provider.session.updates if LEAK in update.announced]
