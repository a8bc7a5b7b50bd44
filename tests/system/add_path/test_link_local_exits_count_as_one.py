"""An ADD-PATH client gets a second path even if two exits have the same link-local address.

The reflector has two providers on two unnumbered links. Each is fe80::2 on its own link, and their
paths differ in length.
"""

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX
from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("second_address", ["fe80::2", "fe80::3"], ids=["trigger", "control"])
def test_the_client_gets_two_paths(network: Network, second_address: str) -> None:
    reflector = Kestrel(network)
    client = PathSpeaker(network, 64500, reflector, None, RECEIVE, reflector_client=True)
    for number, address in enumerate(("fe80::2", second_address), 1):
        provider = Kestrel(network, 64500 + number, originate=[PREFIX])
        cable = Cable(number, reflector.host, provider.host)
        reflector.host.ip(f"address flush dev {cable.near.name} scope global")
        provider.host.ip(f"address flush dev {cable.far.name}",
                         f"address add {address}/64 dev {cable.far.name}")
        reflector.add_neighbor(provider, "provider", address=f"{address}%{cable.near.name}")
        provider.add_neighbor(reflector, "customer", address=f"fe80::1%{cable.far.name}",
                              export="longer")
        provider.more_config = f"[[policy.longer]]\nprepend = {number}\n"
        provider.start()
    reflector.start()
    client.connect(reflector)
    wait_equal(lambda: len(reflector.query("show", "route", PREFIX)), 2)

    wait_equal(lambda: paths_at(client), {PREFIX: [(64501,) * 2, (64502,) * 3]})
