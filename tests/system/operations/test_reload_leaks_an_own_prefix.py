"""A reload must not announce an own prefix that neither the old nor the new files let out."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

SIZE = 100_000
PRIVATE = "90.0.0.0/24"
BY_PREFIX = f'[[policy.out]]\nif.prefix = "{PRIVATE}"\nthen = "reject"\n'
BY_COMMUNITY = '[[policy.out]]\nif.community = "100:7"\nthen = "reject"\n'
NEW_LINE = {"removed": "", "tagged": f"{PRIVATE} 100:7\n", "no-export": f"{PRIVATE} no-export\n"}


def sent_to_provider(network: Network, change: str, in_one_reload: bool) -> list[str]:
    router = Kestrel(network, 100, originate_file="own.txt", hold_time=90)
    provider = Speaker(network, 204).attach(router, "provider", export="out")
    others = "".join(f"{20 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24\n" for i in range(SIZE))
    router.host.write("own.txt", f"{others}{PRIVATE}\n")
    router.more_config = BY_PREFIX
    start_with(router, provider)
    router.wait_settled()
    router.host.write("own.txt", others + NEW_LINE[change])
    if not in_one_reload:
        router.reload()
        router.wait_settled()
    router.more_config = BY_COMMUNITY
    router.reload()
    router.wait_settled()
    wait_equal(lambda: len(provider.session.routes), SIZE)
    time.sleep(1)
    router.kill()
    assert len(provider.session.routes) == SIZE
    return ["announced" if PRIVATE in update.announced else "withdrawn"
            for update in provider.session.updates
            if PRIVATE in update.announced or PRIVATE in update.withdrawn]


@pytest.mark.parametrize("change", NEW_LINE)
def test_one_reload(network: Network, change: str) -> None:
    assert sent_to_provider(network, change, True) == []


def test_control_two_reloads(network: Network) -> None:
    assert sent_to_provider(network, "tagged", False) == []
