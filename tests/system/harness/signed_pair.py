"""Two daemons with a session under TCP-AO."""

import itertools

from .kestrel import Kestrel
from .keys import chain
from .network import Host, Network
from .waiting import wait_equal, wait_for

NUMBERS = itertools.count()


def counter(host: Host, name: str) -> int:
    return int(host.run("nstat", "-asz", f"TcpExtTCPAO{name}").split()[-2])


def pair(network: Network, version: int = 4, **keys: object) -> tuple[Kestrel, Kestrel]:
    """Both have key 1, and the first one calls."""
    near, far = Kestrel(network), Kestrel(network, 64501)
    near.add_neighbor(far, "peer", keys="ring", address=far.host.address(version), **keys)
    far.add_neighbor(near, "peer", keys="ring", address=near.host.address(version), passive=True,
                     **keys)
    for kestrel in (near, far):
        kestrel.more_config = chain(kestrel, 1)
    return near, far


def start(near: Kestrel, far: Kestrel) -> None:
    far.start()
    near.start()
    assert_signed(near, far, 1)


def assert_signed(near: Kestrel, far: Kestrel, key_id: int, sessions: int = 1) -> None:
    """Routes pass both ways, under that key."""
    for sender, receiver in ((near, far), (far, near)):
        prefix = f"198.51.{next(NUMBERS) % 256}.0/24"
        sender.ctl("announce", prefix)
        wait_for(lambda: prefix in receiver.routes(), "the route")
    for kestrel in (near, far):
        wait_equal(lambda: [(each["key"], each["established_count"])
                            for each in kestrel.query("show", "neighbors")], [(key_id, sessions)])
