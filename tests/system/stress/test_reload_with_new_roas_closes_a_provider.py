"""Near a limit, a reload's import rules are tried on the RPKI records that come with them."""

import json
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = 600_000


def write_roa(kestrel: Kestrel, name: str, prefix: str) -> None:
    kestrel.host.write(name, json.dumps({"roas": [{"prefix": prefix, "maxLength": 24, "asn": 1}]}))


def reload_a_tagging_rule(network: Network, condition: str) -> None:
    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    write_roa(kestrel, "old.json", "192.0.2.0/24")
    kestrel.more_config = '[rpki]\nfile = "old.json"\n'
    start_with(kestrel, provider)
    provider.send(tables.announcements(provider, range(PREFIXES), 1))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], PREFIXES)
    kestrel.wait_settled()
    kestrel.leave_memory(2 << 20, before_margin=True)
    write_roa(kestrel, "roas.json", "0.0.0.0/1")
    kestrel.neighbors[0]["import"] = "tag"
    kestrel.more_config = (f'[rpki]\nfile = "roas.json"\n[[policy.tag]]\n{condition}\n'
                           'add_communities = ["64500:1000:1", "64500:1001:1"]\n')
    kestrel.write_config()
    answer = kestrel.attempt("reload")
    assert answer.returncode == 0 or "not enough memory" in answer.stderr
    kestrel.wait_settled()
    time.sleep(1)
    kestrel.assert_never_reset(provider)


@pytest.mark.memory
def test_reload_with_new_roas_closes_a_provider(network: Network) -> None:
    reload_a_tagging_rule(network, 'if.rpki = "valid"')


@pytest.mark.memory
def test_reload_with_new_roas_closes_a_provider_control(network: Network) -> None:
    reload_a_tagging_rule(network, "if.origin_as = 1")
