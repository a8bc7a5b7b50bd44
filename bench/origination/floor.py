"""The same events with `cat` in the router's place: what the kernel and a process's start cost."""

import socket
import subprocess

from harness.network import Network

from .stopwatch import address_changer, address_in, milliseconds_to_follow, run_program
from .subjects import ADDRESS, SERVICE, TARGET

RTMGRP_IPV4_IFADDR = 0x10


def measure(network: Network, pinned: list[str]) -> list[float]:
    router, provider, victim = network.host(), network.host(), network.host()
    with router.entered():
        listener = network.enter_context(socket.create_server((router.ipv4, 179)))
        addresses = network.enter_context(socket.socket(socket.AF_NETLINK, socket.SOCK_RAW))
    addresses.bind((0, RTMGRP_IPV4_IFADDR))
    ends = []
    for host in (provider, victim):
        with host.entered():
            ends += [socket.create_connection((router.ipv4, 179)), listener.accept()[0]]
    for end in ends:
        network.enter_context(end).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    _, to_provider, victims_end, from_victim = ends
    commands_end, from_command = (network.enter_context(end) for end in socket.socketpair())
    for source in (from_victim, from_command, addresses):
        relay = subprocess.Popen([*pinned, "cat"], stdin=source.fileno(),
                                 stdout=to_provider.fileno())
        network.callback(relay.wait)
        network.callback(relay.kill)
    request = router.folder / "request"
    request.write_bytes(address_in(SERVICE))
    acts = {TARGET: lambda _: victims_end.send(address_in(TARGET)),
            SERVICE: lambda _: run_program(["/bin/cat", request], commands_end.fileno()),
            ADDRESS: address_changer(router, ADDRESS)}
    return [time for each in acts.items() for time in milliseconds_to_follow(provider, *each)]
