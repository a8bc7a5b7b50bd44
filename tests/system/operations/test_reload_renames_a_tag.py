"""One reload renames a community in the import and the export rules alike. The customer is owed the
same routes before and after, so it must be sent no others, and no withdrawal."""

import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

OLD, NEW = '["64500:1"]', '["64500:2"]'
ONLY_TAGGED = '[[policy.out]]\nunless.community = {}\nthen = "reject"\n'
MARK = '[[policy.out]]\nadd_communities = ["65000:7"]\n'
CONFINE = '[[policy.out]]\nif.community = {}\nadd_communities = ["no-export"]\n'


def updates_during(network: Network, export: str, sources: int, count: int) -> list[wire.Update]:
    def policy(inward: str, outward: str) -> str:
        return (f"[[policy.tag]]\nadd_communities = {inward}\n" + export.format(outward)
                + '[[policy.out]]\nremove_communities = ["64500:*"]\n')
    kestrel = Kestrel(network)
    providers = [Speaker(network, 64510 + index).attach(kestrel, "provider", **{"import": "tag"})
                 for index in range(sources)]
    customer = Speaker(network, 64502).attach(kestrel, "customer", export="out")
    kestrel.more_config = policy(OLD, OLD)
    start_with(kestrel, *providers, customer)
    for source in providers:
        source.send(b"".join(source.announcement([tables.prefix(at + n) for n in range(4)],
                                                 (source.asn, 70000 + at))
                             for at in range(0, count, 4)))
    for source in providers:
        wait_equal(lambda: kestrel.neighbor(source)["received"], count)
    kestrel.wait_settled()
    time.sleep(2)
    before, mark = customer.routes(), len(customer.session.updates)
    assert len(before) == count
    kestrel.more_config = policy(NEW, NEW)
    kestrel.reload()
    time.sleep(1)
    kestrel.wait_settled()
    time.sleep(2)
    wait_equal(customer.routes, before)
    return customer.session.updates[mark:]


@pytest.mark.parametrize(("export", "sources", "count"),
                         [(MARK + ONLY_TAGGED, 8, 50_000), (ONLY_TAGGED, 16, 30_000)],
                         ids=["8_providers", "16_providers"])
def test_working_routes_stay(network: Network, export: str, sources: int, count: int) -> None:
    updates = updates_during(network, export, sources, count)
    assert sum(len(update.withdrawn) for update in updates) == 0


def test_no_route_goes_without_no_export(network: Network) -> None:
    updates = updates_during(network, MARK + CONFINE, 16, 30_000)
    assert sum(wire.u16(65535, 65281) not in (route.value(wire.COMMUNITIES) or b"")
               for update in updates for route in update.announced.values()) == 0
