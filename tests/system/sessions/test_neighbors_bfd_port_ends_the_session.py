"""Bug 880: a reload moves a Kestrel neighbor's `bfd_port` to 4784 and back, without a reset."""

import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


def run(network: Network, port: int) -> None:
    near, far = Kestrel(network, 64500), Kestrel(network, 64501)
    keys = near.add_neighbor(far, "peer", bfd=True)
    far.add_neighbor(near, "peer", bfd=True)
    near.start()
    far.start()
    near.wait_established(far)
    for _ in range(3):
        wait_equal(lambda: near.neighbor(far)["bfd"], "up")
        time.sleep(2)
        if keys.pop("bfd_port", None) is None:
            keys["bfd_port"] = port
        near.write_config()
        assert "No session or route would change" in near.ctl("plan")
        near.reload()
        time.sleep(5)
        near.assert_never_reset(far)


def test_neighbors_bfd_port_ends_the_session(network: Network) -> None:
    run(network, 4784)


def test_neighbors_bfd_port_ends_the_session_control(network: Network) -> None:
    run(network, 3784)
