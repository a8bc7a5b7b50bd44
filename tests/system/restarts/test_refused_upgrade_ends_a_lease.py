"""An upgrade that meets a stalled MRT disk does not make a renewed lease run out."""

import time

import pytest

from harness.border import withdrawn_from
from harness.freezing_disk import mount_freezing_file
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_for

SERVICE, OTHER = "192.0.2.53/32", "198.51.100.0/24"


@pytest.mark.parametrize("freezes", [True, False], ids=["frozen", "control"])
def test_refused_upgrade_ends_a_lease(network: Network, freezes: bool) -> None:
    kestrel = Upgradable(network, 64500)
    kestrel.more_config = '[mrt]\nfolder = "archive"\nrotate = 86400'
    switch = Speaker(network, 64501).attach(kestrel, "provider")
    folder, file = kestrel.host.folder, mount_freezing_file(kestrel.host)
    (folder / "archive").mkdir()
    for second in range(int(time.time()), int(time.time()) + 180):
        name = time.strftime("updates.%Y%m%d.%H%M%S.mrt", time.gmtime(second))
        (folder / "archive" / name).symlink_to(file)
    start_with(kestrel, switch)
    kestrel.host.start(["sh", "-c", f"while sleep 0.3; do {KESTRELCTL} --socket {kestrel.socket} "
                                    f"announce {SERVICE} --lease 2; done"])
    switch.wait_route(SERVICE)
    try:
        if freezes:
            (folder / "frozen").touch()
        switch.announce(OTHER)
        wait_for(lambda: OTHER in kestrel.routes(), "an UPDATE to record")
        assert ("MRT log" in kestrel.attempt("upgrade").stderr) == freezes
    finally:
        (folder / "frozen").unlink(missing_ok=True)
    time.sleep(1)
    assert withdrawn_from(switch) == []
