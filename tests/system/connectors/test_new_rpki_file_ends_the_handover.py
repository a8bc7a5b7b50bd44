"""A removed RPKI file serves on until a new cache answers, also beside a new local file."""

import json
import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.stayrtr import Roa
from harness.waiting import wait_equal

VALID, INVALID = "20.0.0.0/24", "20.0.1.0/24"
ROAS = [(VALID, 24, 64501), (INVALID, 24, 64510)]
RULE = '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n'
TRANSFER_SECONDS = 2


def as_json(roas: list[Roa]) -> str:
    return json.dumps({"roas": [{"prefix": prefix, "maxLength": longest, "asn": asn}
                                for prefix, longest, asn in roas]})


@pytest.mark.parametrize("has_local_file", [True, False], ids=["trigger", "control"])
def test_a_move_to_a_cache_changes_no_route(network: Network, has_local_file: bool) -> None:
    cache = ScriptedCache(network)
    kestrel = Kestrel(network)
    kestrel.host.write("validator.json", as_json(ROAS))
    kestrel.host.write("local.json", as_json([("30.0.0.0/24", 24, 64500)]))
    kestrel.host.write("list.txt", INVALID)
    kestrel.more_config = RULE + '[rpki]\nfile = "validator.json"\n'
    customer = Speaker(network, 64501).attach(kestrel, "customer", allow_prefixes_file="list.txt",
                                              allow_rpki_valid=True, **{"import": "rpki"})
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.announce(VALID, INVALID)
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 2)
    wait_equal(lambda: set(provider.routes()), {VALID})
    kestrel.wait_settled()
    before = len(provider.session.updates)

    kestrel.more_config = RULE + f'[rpki]\ncaches = "{cache.endpoint}"\n'
    if has_local_file:
        kestrel.more_config += 'file = "local.json"\n'
    kestrel.reload()
    version = cache.next_query()
    time.sleep(TRANSFER_SECONDS)
    cache.answer(version, ROAS)
    kestrel.wait_settled()
    wait_equal(lambda: set(provider.routes()), {VALID})

    changes = [(list(update.announced), update.withdrawn)
               for update in provider.session.updates[before:]
               if update.announced or update.withdrawn]
    assert changes == []
