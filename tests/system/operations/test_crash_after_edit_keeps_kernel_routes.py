"""After a crash the service removes the kernel routes, whatever was edited since."""

import re
import shlex

import pytest

from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD, REPOSITORY
from harness.waiting import wait_equal, wait_for

PREFIX = "11.0.0.0/24"


def left_after_crash(network: Network, edited: str) -> set[str]:
    """Does what the unit does: ExecStopPost, and then ExecStart."""
    kestrel = Kestrel(network)
    provider = Kestrel(network, 64501, originate=PREFIX)
    kestrel.add_neighbor(provider, "provider")
    provider.add_neighbor(kestrel, "customer")
    kestrel.more_config = "[fib]\n"
    provider.start()
    kestrel.start()
    wait_equal(lambda: kernel_prefixes(kestrel.host), {PREFIX})

    kestrel.more_config = edited
    config = kestrel.write_config()
    assert kestrel.attempt("reload").returncode != 0  # "the router carries on unchanged"
    kestrel.kill()
    provider.kill()  # from here on the route is dead
    unit = (REPOSITORY / "packaging" / "systemd" / "kestrel.service").read_text()
    words = shlex.split(re.findall(r"(?m)^ExecStopPost=-?kestreld (.*)", unit)[0])
    kestrel.host.attempt(KESTRELD, *(str(config) if ".toml" in word else word for word in words))
    kestrel.launch()
    wait_for(lambda: kestrel.process.poll() is not None
             or kestrel.attempt("show", "summary").returncode == 0, "the restart")
    return kernel_prefixes(kestrel.host)


@pytest.mark.parametrize("edited", ['[fib]\n[metrics]\nlisten = "127.0.0.1:9179\n',
                                    "[fib]\nmultipaths = 4\n", "[fib]\nprotocol = 187\n",
                                    "[fib]\ntable = 100\n", ""],
                         ids=["open quote", "typo in fib", "new protocol", "new table", "no fib"])
def test_crash_after_edit_keeps_kernel_routes(network: Network, edited: str) -> None:
    assert left_after_crash(network, edited) == set()


def test_crash_after_edit_keeps_kernel_routes_control(network: Network) -> None:
    assert left_after_crash(network, "[fib]\nmetric = 40\n") == set()


def test_a_file_that_names_a_running_daemons_table_hides_no_other(network: Network) -> None:
    crashed, provider = Kestrel(network), Kestrel(network, 64501, originate=PREFIX)
    crashed.add_neighbor(provider, "provider")
    provider.add_neighbor(crashed, "customer")
    crashed.more_config = "[fib]\n"
    provider.start()
    crashed.start()
    wait_equal(lambda: kernel_prefixes(crashed.host), {PREFIX})
    crashed.kill()
    crashed.neighbors, crashed.more_config = [], "[fib]\ntable = 100\n"
    crashed.start()

    result = crashed.host.attempt(KESTRELD, "--config", crashed.write_config(), "--clean-kernel")

    assert result.returncode == 1 and "another kestreld is using" in result.stderr
    assert kernel_prefixes(crashed.host) == set()
