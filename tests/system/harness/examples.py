"""Runs the files in examples/ as they are, but for addresses and the control socket."""

from collections.abc import Mapping

from .kestrel import Kestrel
from .paths import KESTRELD, REPOSITORY
from .waiting import wait_for

EXAMPLES = REPOSITORY / "examples"


def start_example(kestrel: Kestrel, name: str, replacements: Mapping[str, str]) -> None:
    text = (EXAMPLES / name).read_text()
    for old, new in {**replacements, "[router]": f'[router]\ncontrol = "{kestrel.socket}"'}.items():
        assert old in text, old
        text = text.replace(old, new)
    kestrel.process = kestrel.host.start([KESTRELD, "--config", kestrel.host.write(name, text)])
    wait_for(kestrel.answers, "kestreld to answer")
