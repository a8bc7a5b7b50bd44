"""After a crash and an edit of the file, --clean-kernel finds the old table only by its objects."""

import pytest

from harness.border import PREFIX, Border
from harness.kernel import kernel_prefixes
from harness.network import Network
from harness.paths import KESTRELD
from harness.waiting import wait_equal

OWN = "203.0.113.0/24"


@pytest.mark.parametrize("learned", [(), pytest.param((PREFIX,), id="control")])
@pytest.mark.parametrize("edit", ["protocol = 200\n", "broken\n"])
def test_clean_kernel_misses_dead_ends(network: Network, edit: str,
                                       learned: tuple[str, ...]) -> None:
    border = Border(network)
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    if learned:
        border.first.announce(*learned)
    wait_equal(lambda: kernel_prefixes(border.host), {OWN, *learned})
    border.kestrel.more_config += edit
    config = border.kestrel.write_config()
    border.kestrel.kill()
    border.host.attempt(KESTRELD, "--config", config, "--clean-kernel")
    assert kernel_prefixes(border.host) == set()
