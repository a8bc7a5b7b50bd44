"""After a reload that changes a policy, ADD-PATH clients that share work all get new prefixes."""

from typing import Any

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OLD, NEW = "20.0.1.0/24", "20.0.2.0/24"
KINDS = ["reflector", "server", "send_backup"]


def reload_then_announce(network: Network, kind: str, count: int) -> None:
    kestrel = Kestrel(network, 64500)
    role = "route-server-client" if kind == "server" else None
    source = Speaker(network, 64501).attach(kestrel, role or "provider")
    keys: dict[str, Any] = {} if role else {
        "reflector_client" if kind == "reflector" else kind: True}
    clients = [PathSpeaker(network, 64510 + n if role else 64500, kestrel, role,
                           RECEIVE * (kind != "send_backup"), export="out", **keys)
               for n in range(count)]
    kestrel.more_config = '[[policy.out]]\nadd_communities = "1:1"\n'
    start_with(kestrel, source, *clients)
    source.announce(OLD)
    wait_equal(lambda: [sorted(paths_at(one)) for one in clients], [[OLD]] * count)
    kestrel.more_config = '[[policy.out]]\nadd_communities = "1:2"\n'
    kestrel.reload()
    source.announce(NEW)
    wait_equal(lambda: [sorted(paths_at(one)) for one in clients], [[OLD, NEW]] * count, 10)


@pytest.mark.parametrize("kind", KINDS)
def test_rider_gets_no_new_prefix_after_a_reload(network: Network, kind: str) -> None:
    reload_then_announce(network, kind, 3)


@pytest.mark.parametrize("kind", KINDS)
def test_rider_gets_no_new_prefix_after_a_reload_control(network: Network, kind: str) -> None:
    reload_then_announce(network, kind, 1)
