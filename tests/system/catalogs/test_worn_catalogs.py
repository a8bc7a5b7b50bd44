"""The same table costs a session no more after churn than when it is fresh."""

import re

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.waiting import wait_equal

COUNT = 2000
RELOADS = 100


def bytes_to_resend(network: Network, churns: bool) -> int:
    """Each reload gives one more prefix a community."""
    origin, router = Kestrel(network, 64501, originate_file="own"), Kestrel(network)
    origin.add_neighbor(router, "provider")
    router.add_neighbor(origin, "customer")

    def write(tagged: int) -> None:
        origin.host.write("own", "".join(
            f"{tables.prefix(n)} {f'1:{n}' if n < tagged else ''}\n" for n in range(COUNT)))

    def received() -> int:
        router.wait_settled()
        figures = router.host.run("ss", "-Htni", "state", "established")
        return int(re.findall(r"bytes_received:(\d+)", figures)[0])

    write(0 if churns else RELOADS)
    origin.start()
    router.start()
    wait_equal(lambda: router.neighbor(origin)["received"], COUNT)
    for tagged in range(1, RELOADS + 1) if churns else ():
        write(tagged)
        origin.reload()
    origin.wait_settled()

    router.ctl("reset", origin.address)
    wait_equal(lambda: [router.neighbor(origin)[key] for key in ("established_count", "received")],
               [2, COUNT])
    return received()


@pytest.mark.parametrize("churns", [
    pytest.param(True, marks=known_bug("bug 23, after churn")), False])
def test_a_new_session_gets_the_table_by_name(network: Network, churns: bool) -> None:
    with symptom():
        assert bytes_to_resend(network, churns) < 1000
