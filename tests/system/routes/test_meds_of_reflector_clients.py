"""At a reflector, no route that a client uses loses on its MED (bug 156).

One provider sends MED 20 to `near` and MED 10 to `far`. The first wins on its identifier.
"""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


class Borders:
    def __init__(self, network: Network, reflector: Kestrel, path: list[int]) -> None:
        self.reflector = reflector
        self.near, self.far = (Speaker(network, 64500).attach(reflector, None,
                                                              reflector_client=True)
                               for _ in range(2))
        self.near.id, self.far.id = "10.9.0.1", "10.9.0.2"
        start_with(reflector, self.near, self.far)
        self.near.announce(PREFIX, path=path, more={wire.MED: wire.u32(20)})
        self.far.announce(PREFIX, path=path, more={wire.MED: wire.u32(10)})

    def wait_winner(self, winner: Speaker) -> None:
        wait_equal(lambda: len(self.reflector.query("show", "route", PREFIX)), 2)
        self.reflector.wait_settled()
        assert self.reflector.query("show", "routes")[0]["neighbor"] == winner.address


@pytest.mark.parametrize("key, value", [("reflector_client", False), ("send_backup", True),
                                        ("med", "standard")])
def test_the_med_counts_again_after_a_reload(network: Network, key: str, value: object) -> None:
    reflector = Kestrel(network)
    borders = Borders(network, reflector, [64501])
    borders.wait_winner(borders.near)
    assert borders.far.wait_route(PREFIX).value(wire.MED) == wire.u32(20)

    (reflector.settings if key == "med" else reflector.neighbors[0])[key] = value
    reflector.write_config()
    assert "1 moved to another neighbor" in reflector.ctl("plan")
    reflector.reload()
    borders.wait_winner(borders.far)


def test_the_med_of_an_own_prefix_counts(network: Network) -> None:
    """Anycast servers steer by it."""
    borders = Borders(network, Kestrel(network), [])
    borders.wait_winner(borders.far)


def test_an_add_path_client_follows_the_reflector(network: Network) -> None:
    """It may lie between the reflector and `near`, and must not send the packets back."""
    reflector, client = Kestrel(network), Kestrel(network)
    reflector.add_neighbor(client, None, reflector_client=True, add_path="send")
    client.add_neighbor(reflector, None, add_path="receive")
    client.start()
    borders = Borders(network, reflector, [64501])
    borders.wait_winner(borders.near)
    wait_equal(lambda: [it["next_hop"] for it in client.query("show", "route", PREFIX)],
               [borders.near.address, borders.far.address])
