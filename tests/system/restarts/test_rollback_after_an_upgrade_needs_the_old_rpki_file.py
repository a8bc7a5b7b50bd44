"""A renamed RPKI file's records return with a rollback, after an upgrade too."""

import json
import time

from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
POLICY = '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n'


def check(network: Network, upgrades: bool) -> None:
    kestrel = Upgradable(network)
    records = kestrel.host.write(
        "old.json", json.dumps({"roas": [{"prefix": PREFIX, "maxLength": 24, "asn": 64999}]}))
    kestrel.more_config = '[rpki]\nfile = "old.json"\n' + POLICY
    hijacker = Speaker(network, 64501).attach(kestrel, "customer", **{"import": "rpki"})
    start_with(kestrel, hijacker)
    hijacker.announce(PREFIX)
    wait_equal(lambda: kestrel.neighbor(hijacker)["received"], 1)

    records.rename(records.with_name("new.json"))
    kestrel.more_config = '[rpki]\nfile = "new.json"\n' + POLICY
    kestrel.reload("--confirm", "60")
    if upgrades:
        kestrel.upgrade()
    kestrel.ctl("rollback")
    kestrel.ctl("wait", "settled")
    time.sleep(2)
    assert kestrel.routes() == {}


def test_rollback_after_an_upgrade_needs_the_old_rpki_file(network: Network) -> None:
    check(network, upgrades=True)


def test_rollback_after_an_upgrade_needs_the_old_rpki_file_control(network: Network) -> None:
    check(network, upgrades=False)
