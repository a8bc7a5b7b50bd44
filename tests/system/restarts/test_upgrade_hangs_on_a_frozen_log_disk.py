"""An upgrade while the log's disk stalls ends no session."""

import time

from harness.freezing_disk import mount_freezing_file
from harness.kestrel import Kestrel
from harness.network import Network
from harness.upgrades import Upgradable
from harness.waiting import wait_equal


def check(network: Network, freezes: bool, upgrades: bool) -> None:
    kestrel = Upgradable(network, 64500, originate=["192.0.2.0/24"])
    provider = Kestrel(network, 64501)
    kestrel.add_neighbor(provider, "provider")
    provider.add_neighbor(kestrel, "customer")
    folder = kestrel.host.folder
    file = mount_freezing_file(kestrel.host)
    kestrel.start(["sh", "-c", f'exec "$@" 2>>{file}', "sh"])
    provider.start()
    wait_equal(provider.routes, {"192.0.2.0/24": (64500,)})

    try:
        if freezes:
            (folder / "frozen").touch()
        kestrel.begin_upgrade() if upgrades else kestrel.reload()  # both write to the log
        time.sleep(15)
        seen = provider.neighbor(kestrel)
    finally:
        (folder / "frozen").unlink(missing_ok=True)
    assert (seen["state"], seen["flaps"]) == ("established", 0), seen["last_error"]


def test_upgrade_hangs_on_a_frozen_log_disk(network: Network) -> None:
    check(network, freezes=True, upgrades=True)


def test_upgrade_hangs_on_a_frozen_log_disk_control(network: Network) -> None:
    check(network, freezes=True, upgrades=False)


def test_upgrade_on_a_working_disk_control(network: Network) -> None:
    check(network, freezes=False, upgrades=True)
