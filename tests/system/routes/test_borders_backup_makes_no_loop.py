"""A border with `send_backup` that keeps its MEDs makes no loop with its reflector (bug 645).

    provider (MED 20) -- near -- reflector -- far -- provider (MED 10)

`near` hears of the lower MED, sends its packets towards `far`, and offers its own route as a
backup. The reflector must not choose that.
"""

import time

import pytest

from harness import wire
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.packets import forward_packets
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX, TARGET = "1.0.1.0/24", "1.0.1.1"


def loopback(index: int) -> str:
    return f"10.255.0.{index + 1}"


def lay_out(line: list[Kestrel]) -> list[Cable]:
    """Static routes stand for the IGP."""
    cables = [Cable(at + 1, line[at].host, line[at + 1].host) for at in range(len(line) - 1)]
    for index, router in enumerate(line):
        router.host.ip(f"address add {loopback(index)}/32 dev lo")
        forward_packets(router.host)
        router.more_config = "[fib]\n"
        for other in set(range(len(line))) - {index}:
            gateway = cables[index].far if other > index else cables[index - 1].near
            router.host.ip(f"route add {loopback(other)} via {gateway.ipv4} "
                           f"metric {10 * abs(other - index)}")
    return cables


def join(line: list[Kestrel], one: Kestrel, other: Kestrel, **keys: object) -> None:
    index = next(at for at, router in enumerate(line) if router is one)
    one.neighbors.append({"address": loopback(line.index(other)), "asn": 64500,
                          "local_address": loopback(index), **keys})


@pytest.mark.parametrize("has_backup", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("border", ["always", "standard"])
@pytest.mark.parametrize("told_by", ["add_path", "direct_session", "second_reflector"])
def test_packets_leave_the_as(network: Network, told_by: str, border: str,
                              has_backup: bool) -> None:
    line = [Kestrel(network) for _ in range(4 if told_by == "second_reflector" else 3)]
    near, *reflectors, far = line
    cable = lay_out(line)[0]
    has_add_path = told_by == "add_path"
    for it in (near, far):
        it.settings["med"] = border
        for reflector in reflectors:
            join(line, reflector, it, reflector_client=True,
                 **({"add_path": "send"} if has_add_path else {}))
            join(line, it, reflector, send_backup=has_backup,
                 **({"add_path": "receive"} if has_add_path else {}))
    if told_by == "direct_session":
        join(line, near, far)
        join(line, far, near)
    links = [Speaker(network, 3356).attach(it, "provider") for it in (near, far)]
    for router in line:
        router.start()
    for link, it, med in zip(links, (near, far), (20, 10)):
        link.connect(it)
        link.announce(PREFIX, more={wire.MED: wire.u32(med)})
    for router in line:
        wait_equal(lambda: {it["state"] for it in router.query("show", "neighbors")},
                   {"established"})
        wait_for(lambda: router.host.run("ip", "route", "show", PREFIX), "the route")
    time.sleep(6)
    wait_for(lambda: gateway_to(near.host, TARGET) != cable.far.ipv4
             or gateway_to(reflectors[0].host, TARGET) != cable.near.ipv4, "the loop to end")
