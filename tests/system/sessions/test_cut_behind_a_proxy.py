"""A TCP proxy on our side of a cut hides it, but not for longer than promise 2 allows."""

import contextlib
import socket
import threading
import time

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.speaker import BGP_PORT, Speaker
from harness.waiting import wait_for


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            sink.sendall(data)


def relay(proxy: Host, caller: socket.socket, target: str) -> None:
    with proxy.entered():
        onward = proxy.cleanup.enter_context(socket.create_connection((target, BGP_PORT)))
    for ends in (caller, onward), (onward, caller):
        threading.Thread(target=carry, args=ends, daemon=True).start()


def seconds_until_suspect(network: Network, has_proxy: bool) -> float:
    near, far = Kestrel(network), Kestrel(network, 64501)
    proxy = Speaker(network, far.asn)
    listener = proxy.listen()
    near.add_neighbor(proxy if has_proxy else far, "provider")
    far.add_neighbor(proxy if has_proxy else near, "customer", asn=near.asn, passive=True)
    far.start()
    near.start()
    if has_proxy:
        relay(proxy.host, network.enter_context(listener.accept()[0]), far.address)
    near.ctl("wait", "established")
    time.sleep(1)

    def is_out_of_use() -> bool:
        link = near.query("show", "neighbors")[0]
        return bool(link["suspect"] or link["state"] != "established")

    with dropping(far.host, ""), dropping(far.host, "", "output"):
        began = time.monotonic()
        wait_for(is_out_of_use, "the link to go out of use")
        return time.monotonic() - began


def test_cut_behind_a_proxy(network: Network) -> None:
    assert seconds_until_suspect(network, has_proxy=True) < 9 + 5


def test_cut_behind_a_proxy_control(network: Network) -> None:
    assert seconds_until_suspect(network, has_proxy=False) < 3
