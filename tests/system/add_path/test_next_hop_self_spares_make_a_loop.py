"""A reflector that forwards by another sends it no path that leads back and could win there.

Both export with `set_next_hop = "self"`, and are nearer to each other than to their common client.
If the client's route went to the other reflector unchanged, each would forward to the other.
"""

import pytest

from harness import wire
from harness.add_path import RECEIVE, SEND, PathSpeaker
from harness.border import INSIDE, PREFIX, end_table, via
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_equal


@pytest.mark.parametrize("exports, preference, sent",
                         [("self", 100, [99]), ("self", 0, []), ("plain", 100, [100])],
                         ids=["trigger", "drained_client", "control"])
def test_spare_for_the_reflector_in_use(network: Network, exports: str, preference: int,
                                        sent: list[int]) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = ('[fib]\n[[policy.self]]\nset_next_hop = "self"\n'
                           '[[policy.plain]]\nthen = "accept"\n')
    kestrel.host.ip("route add 172.16.0.1 via 10.0.0.101 metric 10",
                    "route add 172.16.0.2 via 10.0.0.102 metric 20")
    other = PathSpeaker(network, 64500, kestrel, None, SEND | RECEIVE, reflector_client=True,
                        export=exports)
    client = PathSpeaker(network, 64500, kestrel, None, reflector_client=True)
    start_with(kestrel, other, client)
    ranked = {wire.LOCAL_PREF: wire.u32(preference)}
    client.announce(PREFIX, path=(64501,), more=via("172.16.0.2") | ranked)
    for speaker in (other, client):
        end_table(speaker)

    def preferences_sent() -> list[int]:
        return [int.from_bytes(route.value(wire.LOCAL_PREF) or b"", "big")
                for route in list(other.session.routes.values())]
    wait_equal(preferences_sent, [preference])
    other.announce(f"{PREFIX}#1", path=(64501,), more=via("172.16.0.1") | ranked | {
        wire.ORIGINATOR_ID: wire.packed(client.address),
        wire.CLUSTER_LIST: wire.packed(other.address)})
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), "10.0.0.101")
    kestrel.wait_settled()
    wait_equal(preferences_sent, sent)
