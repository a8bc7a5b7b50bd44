"""Two daemons in one table, each with its protocol and metric, may originate the same prefix."""

from harness.border import Border, end_table
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

OWN = "203.0.113.0/24"


def play(network: Network, first_originates: bool) -> None:
    border = Border(network)
    border.kestrel.settings.update(listen=["10.0.0.1:179"],
                                   originate=[OWN] if first_originates else [])
    border.start()
    border.kestrel.wait_settled()
    second = Kestrel(network, 64500, originate=[OWN])
    second.host.ip("link del eth0")  # it takes its address to the first one's host
    border.host.ip(f"address add {second.address}/24 dev eth0")
    second.settings["listen"] = [f"{second.address}:179"]
    second.more_config = "[fib]\nprotocol = 187\nmetric = 40\n"
    provider = Speaker(network, 64510).attach(second, "provider")
    second.process = border.host.start([KESTRELD, "--config", second.write_config()])
    wait_for(second.answers, "the second daemon")
    provider.connect(second)
    end_table(provider)
    wait_equal(lambda: OWN in provider.routes(), True, patience=10)
    border.kestrel.stop()
    wait_equal(lambda: kernel_prefixes(border.host, 187), {OWN})


def test_two_daemons_one_own_prefix(network: Network) -> None:
    play(network, first_originates=True)


def test_two_daemons_one_own_prefix_control(network: Network) -> None:
    play(network, first_originates=False)
