"""The steps of docs/migrating.md, with its own examples, beside a BIRD or an FRR border."""

import re

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import REPOSITORY
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.peers.frr_suite import start_frr_suite
from harness.router import Router
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OWN, CUSTOMERS, TRANSIT = "1.0.1.0/24", "1.0.2.0/24", "9.9.9.0/24"


def example(language: str) -> str:
    guide = (REPOSITORY / "docs" / "migrating.md").read_text()
    return str(re.findall(rf"```{language}\n(.*?)```", guide, re.DOTALL)[0])


def start_old_bird(old: Router, kestrel: Router, customer: Router, provider: Router) -> None:
    scrub, options = example("bird"), f"direct; {QUICK_RETRIES}"
    sessions = bird_session(old.asn, kestrel.address, old.asn, options,
                            ipv4="import all; export all; next hop self;")
    marks = "bgp_local_pref = 150; bgp_community.add((64500, 100));"
    for other, actions in ((customer, marks), (provider, "")):
        sessions += bird_session(old.asn, other.address, other.asn, options, ipv4=(
            f"import filter {{ {scrub} {actions} accept; }}; export filter {{ {scrub} accept; }};"))
    start_bird(old.host, bird_config(old.host, sessions))


def start_old_frr(old: Router, kestrel: Router, customer: Router, provider: Router) -> None:
    start_frr_suite(old.host, f"""{example("frr")}
        route-map ebgp permit 2
          match peer {customer.address}
          set local-preference 150
          set community 64500:100
        route-map ebgp permit 3
        router bgp {old.asn}
          bgp router-id {old.id}
          neighbor {kestrel.address} remote-as {old.asn}
          neighbor outside peer-group
          neighbor outside remote-as external
          neighbor {customer.address} peer-group outside
          neighbor {provider.address} peer-group outside
          address-family ipv4 unicast
            neighbor outside route-map ebgp in
            neighbor outside route-map ebgp out
        """)


@pytest.mark.parametrize("make", ["bird", "frr"])
def test_the_first_kestrel_joins_as_the_guide_says(network: Network, make: str) -> None:
    kestrel, old = Kestrel(network, originate=[OWN]), Router(network, 64500)
    kestrel.more_config = example("toml")
    kestrel.add_neighbor(old, None, group="old-routers")
    peer = Speaker(network, 703).attach(kestrel, None, group="peers")
    customer, provider = Speaker(network, 701), Speaker(network, 702)
    start_with(kestrel, peer)
    (start_old_bird if make == "bird" else start_old_frr)(old, kestrel, customer, provider)
    kestrel.wait_established(old)
    customer.connect(old)
    provider.connect(old)

    peer.announce(CUSTOMERS, path=[703, 701])
    customer.announce(CUSTOMERS)
    provider.announce(TRANSIT, more={wire.LARGE_COMMUNITIES: wire.u32(64500, 1, 1)})
    wait_equal(kestrel.routes, {OWN: (), CUSTOMERS: (701,), TRANSIT: (702,)})
    kestrel.wait_settled()
    assert set(kestrel.paths("advertised", peer.address)) == {OWN, CUSTOMERS}
    assert provider.wait_route(OWN).value(wire.LARGE_COMMUNITIES) is None
