"""A reflector with a rule passes a backup to the border whose link is cut (bug 811).

The main border has no backup when its provider falls silent, so it sends its route with LOCAL_PREF
0. The reflector's rule raises that again. The other border then learns a route.
"""

import time

import pytest

from harness.border import INSIDE, PREFIX, end_table, withdrawn_from
from harness.firewall import dropping
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


@pytest.mark.parametrize("has_rule", [True, False], ids=["trigger", "control"])
def test_the_backup_is_used_at_once(network: Network, has_rule: bool) -> None:
    reflector, main, spare = (Kestrel(network, 64500) for _ in range(3))
    reflector.more_config = "[[policy.main-exit]]\nset_preference = 200\n"
    for border in main, spare:
        border.more_config = "[fib]\n"
        keys = reflector.add_neighbor(border, None, reflector_client=True, add_path="send")
        if has_rule and border is main:
            keys["import"] = "main-exit"
        border.add_neighbor(reflector, None, send_backup=True, add_path="receive")
    first = Speaker(network, 64501).attach(main, "provider")
    second = Speaker(network, 64502).attach(spare, "provider")
    customer = Speaker(network, 64503).attach(main, "customer")
    for router in reflector, main, spare:
        router.start()
    for speaker, border in (first, main), (second, spare), (customer, main):
        speaker.connect(border)
        end_table(speaker)
    first.announce(PREFIX)
    wait_equal(lambda: gateway_to(spare.host, INSIDE), main.address)
    customer.wait_route(PREFIX)
    time.sleep(3)

    with dropping(first.host, "", "input"), dropping(first.host, "", "output"):
        time.sleep(2.5)
        second.announce(PREFIX, path=(64502, 64510, 64501))
        began = time.monotonic()
        wait_equal(lambda: [gateway_to(border.host, INSIDE) for border in (main, spare)],
                   [spare.address, second.address])
        seconds = time.monotonic() - began
        time.sleep(1)
    assert (seconds < 3, withdrawn_from(customer)) == (True, []), seconds
