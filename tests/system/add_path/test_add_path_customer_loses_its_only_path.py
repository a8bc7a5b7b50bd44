"""An eBGP neighbor with ADD-PATH keeps a path when a provider prepends into an ECMP tie (bug 851).

Both successors wait for a hold. In the control, the other provider has the lower identifier.
"""

import time

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
ORIGIN = 64600


@pytest.mark.parametrize("becomes_second", [True, False], ids=["trigger", "control"])
def test_add_path_customer_loses_its_only_path(network: Network, becomes_second: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\nmultipath = 2\n"
    providers = [Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502)]
    other, prepending = providers if becomes_second else providers[::-1]
    customer = PathSpeaker(network, 64510, kestrel, "customer", RECEIVE)
    plain_customer = Speaker(network, 64511).attach(kestrel, "customer")
    start_with(kestrel, *providers, customer, plain_customer)
    for speaker in (*providers, customer, plain_customer):
        end_table(speaker)
    prepending.announce(PREFIX, path=(prepending.asn, ORIGIN))
    other.announce(PREFIX, path=(other.asn, other.asn, ORIGIN))
    wait_equal(lambda: kestrel.neighbor(other)["accepted"], 1)
    wait_equal(lambda: paths_at(customer), {PREFIX: [(kestrel.asn, prepending.asn, ORIGIN)]})
    kestrel.wait_settled()
    held = set(customer.routes())
    seen = len(customer.session.updates)

    time.sleep(2)  # a backup that has only just arrived is not held
    prepending.announce(PREFIX, path=(prepending.asn, prepending.asn, ORIGIN))
    wait_equal(lambda: len(customer.routes()), 2)
    kestrel.wait_settled()

    for update in customer.session.updates[seen:]:
        held = held - set(update.withdrawn) | set(update.announced)
        assert held, "the customer was left without a path"
