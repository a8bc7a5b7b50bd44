"""An upgrade works if the metrics listen on an IPv4-mapped address."""

from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable


def check(network: Network, address: str) -> None:
    kestrel = Upgradable(network)
    kestrel.more_config = f'[metrics]\nlisten = "{address}:9179"\n'
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)

    upgrade = kestrel.attempt("upgrade")
    assert upgrade.returncode == 0, upgrade.stderr + kestrel.log()
    kestrel.assert_never_reset(provider)


def test_upgrade_dies_of_a_mapped_metrics_address(network: Network) -> None:
    check(network, "[::ffff:127.0.0.1]")


def test_upgrade_dies_of_a_mapped_metrics_address_control(network: Network) -> None:
    check(network, "127.0.0.1")
