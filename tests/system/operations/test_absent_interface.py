"""An `interface` that the host lacks is named wherever an operator would look."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.waiting import wait_for


def test_a_mistyped_interface_is_named(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.neighbors += [{"interface": name, "asn": "external", "relationship": "customer"}
                          for name in ("spw1", "swp*", "eth0")]
    warnings = ['neighbor spw1: this host has no interface "spw1"',
                '"swp*"; name each interface, since patterns are not supported']
    check = kestrel.host.attempt(KESTRELD, "--config", kestrel.write_config(), "--check")
    assert check.returncode == 0 and check.stderr.count("has no interface") == 2
    assert all(warning in check.stderr for warning in warnings)
    kestrel.start()
    wait_for(lambda: all(warning in kestrel.log() for warning in warnings) or None, "the warnings")
    assert "this host has no interface spw1" in kestrel.ctl("show", "neighbors")
    assert len(kestrel.query("reload")[0]["warnings"]) == 2

    kestrel.host.ip("link add spw1 type veth peer name other")
    assert "no interface spw1" not in kestrel.ctl("show", "neighbors")
    assert len(kestrel.query("reload")[0]["warnings"]) == 1
