"""The router that tests of the kernel's table start from."""

from collections.abc import Sequence

from . import wire
from .kernel import gateway_to, kernel_nexthops, kernel_prefixes
from .kestrel import Kestrel
from .network import Network
from .router import ip_version
from .speaker import Speaker, start_with
from .waiting import wait_equal, wait_for

PREFIX, INSIDE = "192.0.2.0/24", "192.0.2.1"
PREFIX6, INSIDE6 = "2001:db8::/32", "2001:db8::1"
OTHER = "198.51.100.0/24"


class Border:
    """A router with two providers and a customer. The first provider wins ties."""

    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network, 64500)
        self.kestrel.more_config = "[fib]\n"
        self.host = self.kestrel.host
        self.first = Speaker(network, 64501).attach(self.kestrel, "provider")
        self.second = Speaker(network, 64502).attach(self.kestrel, "provider")
        self.customer = Speaker(network, 64503).attach(self.kestrel, "customer")

    def start(self) -> None:
        start_with(self.kestrel, self.first, self.second, self.customer)
        for speaker in (self.first, self.second, self.customer):
            end_table(speaker)

    def wait_gateway(self, address: str, gateway: str | None) -> None:
        wait_equal(lambda: gateway_to(self.host, address), gateway)

    def fill(self) -> set[str]:
        """Routes of every kind: with a backup, without one, IPv6, and our own."""
        self.kestrel.settings["originate"] = ["203.0.113.0/24", "2001:db9::/32"]
        self.start()
        many = [f"172.16.{index}.0/24" for index in range(256)]
        self.first.announce(PREFIX, *many)
        self.first.announce(PREFIX6)
        self.second.announce(*many)
        expected = {PREFIX, PREFIX6, *many, "203.0.113.0/24", "2001:db9::/32"}
        wait_equal(lambda: kernel_prefixes(self.host) - {OTHER}, expected)
        wait_for(lambda: any("group" in each for each in kernel_nexthops(self.host)), "a group")
        return expected


def via(address: str) -> dict[int, bytes]:
    return {wire.NEXT_HOP: wire.packed(address)}


def announce_via(speaker: Speaker, prefix: str, next_hop: str,
                 path: Sequence[int] | None = None) -> None:
    if ip_version(prefix) == 4:
        speaker.announce(prefix, path=path, more=via(next_hop))
        return
    values = speaker.attributes(path)
    del values[wire.NEXT_HOP]
    values[wire.MP_REACH] = wire.mp_reach(6, wire.packed(next_hop), wire.nlri([prefix]))
    speaker.send(wire.update(b"".join(wire.attribute(*item) for item in values.items())))


def end_table(speaker: Speaker) -> None:
    """Sends End-of-RIB for both families."""
    speaker.send(wire.update()
                 + wire.update(wire.attribute(wire.MP_UNREACH, wire.mp_unreach(6, b""))))


def withdrawn_from(speaker: Speaker) -> list[str]:
    return [prefix for update in speaker.session.updates for prefix in update.withdrawn]
