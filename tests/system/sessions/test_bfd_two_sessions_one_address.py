"""Two sessions with one neighbor, told apart by `local_address`, stay up with `bfd = true`.

docs/configuration.md allows that, and docs/standards.md advises a session for each relationship.
"""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.router import Router
from harness.waiting import wait_equal

OURS = ("10.0.0.1", "10.0.0.101")


def run(network: Network, make: str, theirs: tuple[str, str], keys: dict[str, object]) -> None:
    near = Kestrel(network, 64500)
    far = Kestrel(network, 64501) if make == "kestrel" else Router(network, 64501)
    near.host.ip("address add 10.0.0.101/24 dev eth0")
    far.host.ip("address add 10.0.0.102/24 dev eth0")
    roles = (("peer", "peer"), ("provider", "customer"))
    sessions = "protocol bfd {}\n"
    for ours, its, (role, its_role) in zip(OURS, theirs, roles):
        near.add_neighbor(far, role, name=role, address=its, local_address=ours, **keys)
        sessions += bird_session(far.asn, ours, near.asn, f"local {its}; bfd on; {QUICK_RETRIES}")
        if isinstance(far, Kestrel):  # with default BFD
            far.add_neighbor(near, its_role, address=ours, local_address=its)
    near.start()
    if isinstance(far, Kestrel):
        far.start()
    else:
        start_bird(far.host, bird_config(far.host, sessions))
    wait_equal(lambda: [one["bfd"] for one in near.query("show", "neighbors")], ["up"] * 2)
    time.sleep(4)
    found = [(one["name"], one["state"], one["established_count"], one["bfd"], one["last_error"])
             for one in near.query("show", "neighbors")]
    print("sessions:", found)
    assert [one[1:4] for one in found] == [("established", 1, "up")] * 2


@pytest.mark.parametrize("make", ["kestrel", "bird"])
def test_bfd_two_sessions_one_address(network: Network, make: str) -> None:
    run(network, make, ("10.0.0.2", "10.0.0.2"), {"bfd": True})


@pytest.mark.parametrize("make", ["kestrel", "bird"])
def test_bfd_two_sessions_one_address_control(network: Network, make: str) -> None:
    run(network, make, ("10.0.0.2", "10.0.0.102"), {"bfd": True})


def test_a_neighbor_also_watches_our_second_address(network: Network) -> None:
    """There is one BGP session, and BFD's default."""
    kestrel, bird = Kestrel(network), Bird(network, 64501, options="bfd on;")
    bird.bfd_options = 'neighbor 10.0.0.101 dev "eth0";'
    kestrel.host.ip("address add 10.0.0.101/24 dev eth0")
    kestrel.add_neighbor(bird, "customer")
    kestrel.start()
    bird.start(kestrel)
    wait_equal(lambda: kestrel.neighbor(bird)["bfd"], "up")
    time.sleep(8)
    kestrel.assert_never_reset(bird)
