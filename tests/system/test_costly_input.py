"""Input that is slow to process does not keep other neighbors waiting until it is done."""

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_for

ROUTE_GROUPS, CAPABILITY, DEFINE, ANNOUNCE = 240, 239, b"\1", b"\2"
ALL_PLACES = b"\xff" * 8
CEASE = wire.message(wire.NOTIFICATION, b"\6\2")


def definition(group: int) -> bytes:
    """The same 64 prefixes in each group, with labels that differ from place to place."""
    prefixes = wire.nlri(tables.prefix(number) for number in range(64))
    labels = b"".join(b"\1" + wire.u16(group, place) for place in range(64))
    return wire.message(ROUTE_GROUPS, DEFINE + wire.u32(group) + ALL_PLACES + b"\1" + ALL_PLACES
                        + wire.u16(len(prefixes)) + prefixes + labels)


def test_costly_route_groups_are_read_in_turns(network: Network) -> None:
    kestrel = Kestrel(network)
    crafty = Speaker(network, 64501, extended_messages=True).attach(kestrel, "customer")
    crafty.capabilities += wire.capability(CAPABILITY, b"KRGP\1" + wire.u32(1000))
    bystander = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, crafty, bystander)
    crafty.send(definition(1) + definition(2) + definition(3))
    crafty.announce("192.0.2.0/24")
    wait_for(bystander.routes, "the definitions to be read")
    specimen = crafty.announcement(["0.0.0.0/0"])[19:]
    references = (wire.u32(2) + ALL_PLACES + wire.u32(3) + ALL_PLACES) * 160
    announcement = wire.message(
        ROUTE_GROUPS, ANNOUNCE + b"\1" + wire.u16(len(specimen)) + specimen + references)

    with frozen_thread(kestrel.process.pid, "kestreld"):
        crafty.send(announcement * 15 + CEASE)  # 300,000 routes in 58 KB
        bystander.send(CEASE)

    def endings() -> list[str]:
        return [line for line in kestrel.log().splitlines() if "down: received" in line]
    wait_for(lambda: len(endings()) == 2, "both sessions to end")
    assert kestrel.neighbor(bystander)["name"] in endings()[0]
