"""Bug 861: `--check` passed a socket's path at which the daemon could not start."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD


@pytest.mark.parametrize("key", ["control", "read_only_control"])
@pytest.mark.parametrize("name, error", [
    ("folder", "it exists and is not a socket"), ("file", "it exists and is not a socket"),
    ("file/socket", "Not a directory"), ("folder/new/socket", None)])
def test_the_check_agrees_with_the_start(network: Network, key: str, name: str,
                                         error: str | None) -> None:
    kestrel = Kestrel(network)
    (kestrel.socket.parent / "folder").mkdir()
    (kestrel.socket.parent / "file").touch()
    path = kestrel.socket.parent / name
    kestrel.settings[key] = str(path)
    check = kestrel.host.attempt(KESTRELD, "--check", "--config", kestrel.write_config())
    assert (check.returncode == 0) == (error is None), check.stderr
    if error:
        assert f"{path} (router.{key}): {error}" in check.stderr
        assert kestrel.host.attempt(KESTRELD, "--config", kestrel.write_config()).stderr == (
            check.stderr)


def test_the_check_passes_beside_the_running_daemon(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    assert "is valid" in kestrel.host.run(KESTRELD, "--check", "--config", kestrel.write_config())
