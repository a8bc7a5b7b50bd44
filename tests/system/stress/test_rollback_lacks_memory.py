"""A reload that awaits confirmation keeps the memory that its rollback needs."""

import json

import pytest

from harness import tables
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.stayrtr import StayRtr
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

OWN, LINES, RECORDS = 500_000, 5000, 270_000


def fill_with_announcements(kestrel: Kestrel) -> int:
    def refusal(number: int) -> str:
        lines = (f"100.{number}.{n >> 8}.{n & 255}/32" for n in range(LINES))
        file = kestrel.host.write("more", "\n".join(lines))
        return kestrel.attempt("announce", "--file", str(file)).stderr
    return next(number for number in range(256) if "not enough memory" in refusal(number))


def test_rollback_after_announcements_have_filled_the_memory(network: Network) -> None:
    kestrel = Kestrel(network, originate_file="own")
    kestrel.host.write("own", "\n".join(map(tables.prefix, range(OWN))))
    kestrel.start(["prlimit", f"--data={96 << 20}"])
    kestrel.wait_settled()
    del kestrel.settings["originate_file"]
    kestrel.reload("--force", "--confirm", "600")
    files = fill_with_announcements(kestrel)

    kestrel.ctl("rollback")

    wait_equal(lambda: kestrel.summary()["routes"], OWN + files * LINES)


def test_rollback_of_prefixes_that_a_provider_offers_too(network: Network) -> None:
    own = range(0, 600_000, 2)
    kestrel = Kestrel(network, originate_file="own", hold_time=90)
    provider = Speaker(network, 64501).attach(kestrel, "provider", export="none")
    kestrel.more_config = "[policy]\nnone = {then = 'reject'}"
    kestrel.host.write("own", "\n".join(map(tables.prefix, own)))
    kestrel.start(["prlimit", f"--data={128 << 20}"])
    provider.connect(kestrel)
    provider.send(tables.announcements(provider, range(own.stop), per_set=4))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], own.stop)
    del kestrel.settings["originate_file"]
    kestrel.reload("--force", "--confirm", "600")
    kestrel.wait_settled()
    fill_with_announcements(kestrel)

    kestrel.ctl("rollback")

    kestrel.wait_settled()
    assert kestrel.routes()[tables.prefix(own[-1])] == ()
    kestrel.assert_never_reset(provider)


@pytest.mark.parametrize("source", ["cache", "file"])
def test_rollback_brings_rpki_records_back(network: Network, source: str) -> None:
    kestrel = Kestrel(network)
    prefixes = list(map(tables.prefix, range(RECORDS)))
    if source == "cache":
        cache = StayRtr(network, [(prefix, 24, 7) for prefix in prefixes])
        cache.start("-refresh", "600")
        kestrel.more_config = f"[rpki]\ncaches = '{cache.endpoint}'"
    else:
        kestrel.host.write("vrps.json", json.dumps(
            {"roas": [{"prefix": prefix, "maxLength": 24, "asn": 7} for prefix in prefixes]}))
        kestrel.more_config = "[rpki]\nfile = 'vrps.json'"

    def records() -> int:
        return sum(each["records"] for each in kestrel.query("show", "rpki"))
    kestrel.start(["prlimit", f"--data={112 << 20}"])
    wait_equal(records, RECORDS)
    kestrel.more_config = ""
    kestrel.reload("--confirm", "600")
    fill_with_announcements(kestrel)

    kestrel.ctl("rollback")

    wait_equal(records, RECORDS)


def test_rollback_within_the_margin(network: Network) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    for _ in range(2000):
        crowd.add("customer", bfd=False)
    kestrel.start(["prlimit", f"--data={1 << 30}:"])
    kestrel.settings["originate"] = ["192.0.2.0/24"]
    kestrel.reload("--confirm", "600")
    wait_equal(lambda: kestrel.summary()["routes"], 1)
    lines = "\n".join(map(tables.prefix, range(100_000)))
    kestrel.ctl("announce", "--file", str(kestrel.host.write("more", lines)))  # no spare heap
    kestrel.leave_memory(5 << 20)

    kestrel.ctl("rollback")

    wait_equal(lambda: kestrel.summary()["routes"], 100_000)
