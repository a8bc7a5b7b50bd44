"""To `plan`, another path of the same neighbor is no move to another neighbor."""

from harness.add_path import SEND, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal


def plan_of_preferring(network: Network, origin: int) -> str:
    kestrel = Kestrel(network)
    provider = PathSpeaker(network, 64501, kestrel, "provider", SEND)
    start_with(kestrel, provider)
    provider.offer("192.0.2.0/24#1", tail=[1])
    provider.offer("192.0.2.0/24#2", tail=[2, 2])
    wait_equal(lambda: kestrel.neighbor(provider)["accepted"], 2)
    provider.keys["import"] = "prefer"
    kestrel.more_config = f"[[policy.prefer]]\nif.origin_as = {origin}\nset_preference = 150"
    kestrel.write_config()
    return kestrel.ctl("plan")


def test_plan_moves_to_the_same_neighbor(network: Network) -> None:
    assert "1 moved to another neighbor" not in plan_of_preferring(network, 2)


def test_plan_moves_to_the_same_neighbor_control(network: Network) -> None:
    assert "1 moved to another neighbor" not in plan_of_preferring(network, 1)
