"""A neighbor of another AS is a new one, also if neither it nor the former one has a `name`."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"
COMMANDS = [("disable",), ("drain", "--keep", "--wait", "0")]


def replace_customer(network: Network, command: tuple[str, ...], has_names: bool) -> None:
    kestrel = Kestrel(network)
    router = Speaker(network, 64501)
    router.attach(kestrel, "customer", **({"name": "old-shop"} if has_names else {}))
    start_with(kestrel, router)
    kestrel.ctl(*command, router.address)
    router.disconnect()
    # The link and its addresses go to the next customer.
    new = Speaker(network, 64502)
    router.asn, router.capabilities = new.asn, new.capabilities
    kestrel.neighbors.clear()
    router.attach(kestrel, "customer", **({"name": "new-bank"} if has_names else {}))
    kestrel.write_config()
    plan = kestrel.ctl("plan")
    kestrel.reload()
    assert kestrel.neighbor(router)["enabled"], plan
    router.connect(kestrel)
    router.announce(PREFIX)
    wait_equal(lambda: set(kestrel.routes()), {PREFIX})
    assert kestrel.query("show", "routes")[0]["preference"] == 300, plan


@pytest.mark.parametrize("command", COMMANDS, ids=" ".join)
def test_unnamed_neighbor_inherits_disable(network: Network, command: tuple[str, ...]) -> None:
    replace_customer(network, command, False)


@pytest.mark.parametrize("command", COMMANDS, ids=" ".join)
def test_unnamed_neighbor_inherits_disable_control(network: Network,
                                                   command: tuple[str, ...]) -> None:
    replace_customer(network, command, True)
