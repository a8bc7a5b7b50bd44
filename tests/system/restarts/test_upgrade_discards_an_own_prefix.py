"""An upgrade remembers that our own block is not the way to a provider that is cut off."""

import time

from harness.kernel import gateway_to
from harness.network import Network
from harness.speaker import Speaker
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

PROVIDER = "40.200.0.1"


def check(network: Network, upgrades: bool) -> None:
    kestrel = Upgradable(network, originate=["40.0.0.0/16"])
    kestrel.more_config = "[fib]\n"
    provider, inner = Speaker(network, 64501), network.host()
    provider.attach(kestrel, "provider", address=PROVIDER)
    provider.host.ip(f"address add {PROVIDER}/32 dev lo",
                     f"route add {kestrel.address} dev eth0 src {PROVIDER}")
    kestrel.host.ip(f"route add 40.0.0.0/8 via {inner.ipv4}",
                    f"route add {PROVIDER} via {provider.host.ipv4}")
    kestrel.start()
    provider.connect(kestrel)
    provider.wait_route("40.0.0.0/16")
    provider.disconnect()
    kestrel.host.ip(f"route del {PROVIDER} via {provider.host.ipv4}")
    wait_equal(lambda: kestrel.summary()["established"], 0)
    time.sleep(1)
    assert gateway_to(kestrel.host, "40.0.0.9") == inner.ipv4

    if upgrades:
        kestrel.upgrade()
    kestrel.ctl("wait", "settled")
    time.sleep(2)
    assert gateway_to(kestrel.host, "40.0.0.9") == inner.ipv4, kestrel.host.run("ip", "route")


def test_upgrade_discards_an_own_prefix(network: Network) -> None:
    check(network, upgrades=True)


def test_upgrade_discards_an_own_prefix_control(network: Network) -> None:
    check(network, upgrades=False)
