"""TCP MD5 keys: from a file, and as many as an exchange has."""

import contextlib
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import BGP_PORT
from harness.waiting import wait_equal


@pytest.mark.parametrize("version", [4, 6])
def test_two_thousand_clients_each_have_a_password(network: Network, version: int) -> None:
    def address(index: int) -> str:
        high, low = divmod(index, 200)
        return f"10.1.{high}.{low + 1}" if version == 4 else f"fd01:{high % 3}:{high}::{low + 1}"

    server = Kestrel(network)
    with server.host.entered():
        if os.access(room := Path("/proc/sys/net/core/optmem_max"), os.W_OK):
            room.write_text("20480")  # as on older kernels
    server.host.ip("route add 10.1.0.0/16 dev eth0", "route add fd01::/16 dev eth0")
    server.neighbors = [{"address": address(index), "asn": 20000 + index, "passive": True,
                         "relationship": "route-server-client", "password": f"secret{index}"}
                        for index in range(2000)]
    server.start()

    def connect(*indexes: int) -> None:
        before = server.summary()["established"]
        for index in indexes:
            client = Kestrel(network, 20000 + index)
            client.host.ip(f"address add {address(index)} dev eth0")
            with client.host.entered(), pytest.raises(TimeoutError):
                socket.create_connection((server.host.address(version), BGP_PORT), 0.2,
                                         (address(index), 0))
            client.add_neighbor(server, "route-server", address=server.host.address(version),
                                local_address=address(index), password=f"secret{index}")
            client.start()
        wait_equal(lambda: server.summary()["established"], before + len(indexes))
    connect(0, 127, 128, 1000, 1999)
    del server.neighbors[1:100]
    server.reload()
    connect(226, 227, 1500)

    server.settings["control"] = str(server.host.folder / "second")
    assert "cannot listen" in server.host.attempt(KESTRELD, "-c", server.write_config()).stderr


def test_a_password_file_is_read_again_by_a_reload(network: Network) -> None:
    near, far = Kestrel(network), Kestrel(network, 64501)
    near.host.write("far.key", "first secret\n")
    near.add_neighbor(far, "peer", password_file="far.key")
    theirs = far.add_neighbor(near, "peer", password="first secret")
    near.start()
    far.start()
    near.wait_established(far)
    near.reload()
    near.assert_never_reset(far)

    near.host.write("far.key", "second secret\r\n")
    plan = near.attempt("plan").stdout
    assert "changed: password" in plan
    near.reload()
    theirs["password"] = "second secret"
    far.reload()
    wait_equal(lambda: near.neighbor(far)["established_count"], 2)
    assert "secret" not in plan + near.log() + near.ctl("show", "neighbor", far.address)


def test_no_unsigned_call_is_answered_during_a_reload(network: Network) -> None:
    server, caller = Kestrel(network), Kestrel(network, 64501)
    server.add_neighbor(caller, "peer", password="secret", passive=True)
    server.neighbors += [{"address": f"10.1.0.{index}", "asn": 64502, "relationship": "peer",
                          "password": "secret", "passive": True} for index in range(1, 128)]
    server.start()

    def change_another_password() -> None:
        for number in range(20):
            server.neighbors[-1]["password"] = f"secret{number}"
            server.reload()

    with ThreadPoolExecutor() as pool:
        reloads = pool.submit(change_another_password)
        while not reloads.done():
            with caller.host.entered(), socket.socket() as call, contextlib.suppress(OSError):
                call.setblocking(False)
                call.connect_ex((server.address, BGP_PORT))  # a veth answers within this call
                assert not call.getpeername()
        reloads.result()
