"""With `send_backup` and ADD-PATH, one rule at a reflector makes no loop (bug 642).

Two borders send backups to their reflector, and get its paths by ADD-PATH. The reflector's import
rule gives the main border's routes preference 200. The spare border therefore sends its packets to
the main one. Where the spare has the shorter AS path, the main border must not prefer its backup.
"""

import time

import pytest

from harness.border import INSIDE, PREFIX, end_table
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker


@pytest.mark.parametrize("has_rule, has_add_path", [(True, True), (False, True), (True, False)],
                         ids=["trigger", "control_without_the_rule", "control_without_add_path"])
def test_packets_leave_the_as(network: Network, has_rule: bool, has_add_path: bool) -> None:
    reflector, main, spare = (Kestrel(network, 64500) for _ in range(3))
    reflector.more_config = '[[policy.main-exit]]\nset_preference = 200\n'
    providers = {}
    for border, asn in ((main, 64501), (spare, 64502)):
        border.more_config = "[fib]\n"
        keys = reflector.add_neighbor(border, None, reflector_client=True,
                                      add_path="send" if has_add_path else "off")
        if has_rule and border is main:
            keys["import"] = "main-exit"
        border.add_neighbor(reflector, None, send_backup=True, add_path="receive")
        providers[border] = Speaker(network, asn).attach(border, "provider")
    for router in (reflector, main, spare):
        router.start()
    for border, provider in providers.items():
        provider.connect(border)
        provider.announce(PREFIX, path=(64501, 64510, 64511) if border is main else (64502, 64511))
        end_table(provider)
    reflector.wait_established(main, spare)

    time.sleep(61)
    gateways = [gateway_to(border.host, INSIDE) for border in (main, spare)]
    assert all(router.summary()["settled"] for router in (reflector, main, spare))
    assert None not in gateways
    assert gateways != [spare.address, main.address], "each border forwards to the other"


@pytest.mark.parametrize("with_rule", [
    pytest.param(1, id="trigger"), pytest.param(2, id="control_with_the_rule_at_both")])
def test_two_reflectors_of_one_cluster(network: Network, with_rule: int) -> None:
    """No ADD-PATH is needed while only one of them has the rule, as when it is being rolled out."""
    reflectors = [Kestrel(network, 64500, cluster_id="10.9.9.9") for _ in range(2)]
    main, spare = Kestrel(network, 64500), Kestrel(network, 64500)
    main.more_config = spare.more_config = "[fib]\n"
    for index, reflector in enumerate(reflectors):
        reflector.more_config = '[[policy.main-exit]]\nset_preference = 200\n'
        reflector.add_neighbor(reflectors[1 - index], None)
        for border in (main, spare):
            keys = reflector.add_neighbor(border, None, reflector_client=True)
            if border is main and index < with_rule:
                keys["import"] = "main-exit"
            border.add_neighbor(reflector, None, send_backup=True)
    providers = {main: Speaker(network, 64501).attach(main, "provider"),
                 spare: Speaker(network, 64502).attach(spare, "provider")}
    for router in (*reflectors, main, spare):
        router.start()
    for border, provider in providers.items():
        provider.connect(border)
        provider.announce(PREFIX, path=(64501, 64510, 64511) if border is main else (64502, 64511))
        end_table(provider)

    time.sleep(61)
    gateways = [gateway_to(border.host, INSIDE) for border in (main, spare)]
    assert None not in gateways
    assert gateways != [spare.address, main.address], "each border forwards to the other"
