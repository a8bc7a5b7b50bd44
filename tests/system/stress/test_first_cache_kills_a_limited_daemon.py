"""A reload that first names an RPKI cache is applied or refused, and does not end the daemon."""

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES = 900_000
RULE = '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n'


@pytest.mark.parametrize("room_mib", [14, 64])  # the margin is 8 MiB
def test_first_cache_kills_a_limited_daemon(network: Network, room_mib: int) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    table = tables.announcements(provider, range(ROUTES), per_set=50)
    start_with(kestrel, provider)
    provider.send(table)
    wait_equal(lambda: kestrel.neighbor(provider)["received"], ROUTES)
    kestrel.wait_settled()
    kestrel.leave_memory(room_mib << 20)

    kestrel.more_config = f'[rpki]\ncaches = "{provider.address}:323"\n{RULE}'  # none answers there
    kestrel.neighbors[0]["import"] = "rpki"
    kestrel.write_config()
    result = kestrel.attempt("reload")

    assert result.returncode == 0 or (room_mib == 14 and "not enough memory" in result.stderr)
    assert kestrel.summary()["routes"] == ROUTES
    kestrel.assert_never_reset(provider)
