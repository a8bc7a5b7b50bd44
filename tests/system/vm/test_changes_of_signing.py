"""No order of reloads leaves a session with `keys` unsigned, or with a key that was removed."""

import signal
import socket

import pytest

from harness.kestrel import Kestrel
from harness.keys import chain, roll
from harness.network import Network
from harness.signed_pair import assert_signed, counter, pair, start
from harness.speaker import BGP_PORT
from harness.waiting import wait_equal, wait_for

KEYS = {"keys": "ring"}
UNSIGNED: dict[str, str] = {}
PASSWORD = {"password": "hunter"}


def sign(kestrel: Kestrel, way: dict[str, str]) -> None:
    for name in (*KEYS, *PASSWORD):
        kestrel.neighbors[0].pop(name, None)
    kestrel.neighbors[0] |= way


def sessions(kestrel: Kestrel) -> list[int | None]:
    """The key of each established one."""
    return [each["key"] for each in kestrel.query("show", "neighbors")
            if each["state"] == "established"]


@pytest.mark.parametrize("is_range", [False, True], ids=["address", "range"])
def test_from_each_way_of_signing_to_keys_and_back(network: Network, is_range: bool) -> None:
    near, far = pair(network)
    if is_range:
        far.neighbors[0]["range"] = "10.0.0.0/24"
        del far.neighbors[0]["address"]
    start(near, far)
    for way in (UNSIGNED, KEYS, PASSWORD, KEYS):
        sign(far, way)
        far.reload()
        far.wait_settled()
        assert not sessions(far)
        sign(near, way)
        near.reload()
        wait_equal(lambda: sessions(far), [1 if way == KEYS else None])
    for kestrel in (near, far):
        sign(kestrel, UNSIGNED)
        kestrel.reload("--confirm", "3600")
    wait_equal(lambda: sessions(far), [None])
    far.ctl("upgrade")
    unsigned = counter(far.host, "Required")
    far.ctl("rollback")
    wait_for(lambda: counter(far.host, "Required") > unsigned, "an unsigned call")
    assert not sessions(far)


def test_a_call_from_before_the_keys_goes_no_further(network: Network) -> None:
    near, far = pair(network)
    sign(far, UNSIGNED)
    far.start()
    sign(far, KEYS)
    far.write_config()
    far.process.send_signal(signal.SIGSTOP)
    far.process.send_signal(signal.SIGHUP)
    with near.host.entered(), socket.create_connection((far.address, BGP_PORT), 60):
        far.process.send_signal(signal.SIGCONT)
        wait_equal(lambda: far.summary()["last_reload_ns"] is None, False)
        far.wait_settled()
        assert far.neighbor(near)["state"] in ("idle", "active")
    near.start()
    assert_signed(near, far, 1)


def test_reloads_while_keys_are_still_being_removed(network: Network) -> None:
    near, far = pair(network)
    start(near, far)
    roll(far, 1, 40)
    for first in (2, 17, 2, 17):
        near.more_config = chain(near, 1, *range(first, first + 15))
        near.reload()
    roll(near, 40)
    roll(far, 40)
    assert_signed(near, far, 40)


def test_a_connection_that_cannot_take_its_keys_is_closed(network: Network) -> None:
    near, far = pair(network)
    near.settings["listen"] = []
    start(near, far)
    near.host.run("sysctl", "-qw", "net.core.optmem_max=1024")
    roll(near, *range(2, 18))
    wait_for(lambda: "optmem_max" in near.neighbor(far)["last_error"], "the cause")
    wait_equal(lambda: sessions(far), [])
    near.host.run("sysctl", "-qw", "net.core.optmem_max=20480")
    roll(near, 1)
    assert_signed(near, far, 1, sessions=2)


def test_a_refused_reload_leaves_the_listener_its_keys(network: Network) -> None:
    near, far = pair(network)
    far.start()
    far.host.run("sysctl", "-qw", "net.core.optmem_max=1024")
    far.more_config = chain(far, *range(2, 18))
    far.write_config()
    assert "optmem_max" in far.attempt("reload").stderr
    far.host.run("sysctl", "-qw", "net.core.optmem_max=20480")
    near.start()
    assert_signed(near, far, 1)
