"""With `send_backup`, a `set_preference` between the borders makes no loop (bug 587)."""

import time

import pytest

from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIX, ADDRESS = "20.0.0.0/24", "20.0.0.1"


def check(network: Network, rule: str, send_backup: bool) -> None:
    primary, secondary = borders = Kestrel(network), Kestrel(network)
    outward = primary.add_neighbor(secondary, None, send_backup=send_backup)
    inward = secondary.add_neighbor(primary, None, send_backup=send_backup)
    (outward if rule == "export" else inward)[rule] = "primary"
    for border, path in zip(borders, [(64501, 64510, 64511), (64502, 64511)]):
        border.more_config = "[fib]\n[[policy.primary]]\nset_preference = 200\n"
        provider = Speaker(network, path[0]).attach(border, "provider")
        start_with(border, provider)
        provider.announce(PREFIX, path=path)
    primary.wait_established(secondary)
    for border in borders:
        border.wait_settled()
    time.sleep(3)

    def leaves() -> bool:
        gateways = [gateway_to(border.host, ADDRESS) for border in borders]
        return all(gateways) and gateways != [secondary.address, primary.address]
    wait_for(leaves, "the borders to stop sending packets to each other", 62)


@pytest.mark.parametrize("rule", ["export", "import"])
def test_one_rule_makes_backups_loop(network: Network, rule: str) -> None:
    check(network, rule, send_backup=True)


@pytest.mark.parametrize("rule", ["export", "import"])
def test_one_rule_makes_backups_loop_control(network: Network, rule: str) -> None:
    check(network, rule, send_backup=False)
