"""An upgrade works beside neighbors at one address on two links, and several `tcp_mss`."""

from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable


def check(network: Network, **keys: object) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider", **keys)
    for link in ("tunnel1", "tunnel2"):
        kestrel.host.ip(f"link add {link} up type veth peer name far-{link}",
                        f"link set far-{link} up", f"address add 169.254.0.1/30 dev {link}")
        kestrel.neighbors.append({"address": "169.254.0.2", "interface": link, "name": link,
                                  "asn": 64502, "relationship": "customer", "passive": True})
    start_with(kestrel, provider)

    upgrade = kestrel.attempt("upgrade")
    assert upgrade.returncode == 0, upgrade.stderr + kestrel.log()
    kestrel.assert_never_reset(provider)


def test_upgrade_dies_of_its_own_listeners(network: Network) -> None:
    check(network, tcp_mss=1300)


def test_upgrade_dies_of_its_own_listeners_control(network: Network) -> None:
    check(network)
