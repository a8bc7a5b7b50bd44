"""A new `router.asn` has routes judged again where `local_as` keeps the session (bug 891)."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OLD, NEW, SEEN = 64500, 64600, 64999
THROUGH_OLD, THROUGH_NEW = "192.0.2.0/24", "198.51.100.0/24"


def run(network: Network, by_reload: bool) -> None:
    kestrel = Kestrel(network, OLD)
    provider = Speaker(network, 64501).attach(kestrel, "provider", local_as=SEEN)
    customer = Speaker(network, 64502).attach(kestrel, "customer", local_as=SEEN)

    def start() -> None:
        start_with(kestrel, provider, customer)
        provider.announce(THROUGH_OLD, path=[64501, OLD])
        provider.announce(THROUGH_NEW, path=[64501, NEW])
        wait_equal(lambda: kestrel.neighbor(provider)["received"], 2)

    start()
    customer.wait_route(THROUGH_NEW)
    kestrel.settings["asn"] = NEW
    if by_reload:
        kestrel.reload()
    else:
        kestrel.kill()
        start()
    kestrel.ctl("wait", "settled")
    wait_equal(lambda: (kestrel.routes(), set(customer.routes())),
               ({THROUGH_OLD: (64501, OLD)}, {THROUGH_OLD}))


def test_new_asn_keeps_paths_with_it(network: Network) -> None:
    run(network, by_reload=True)


def test_new_asn_keeps_paths_with_it_control(network: Network) -> None:
    run(network, by_reload=False)
