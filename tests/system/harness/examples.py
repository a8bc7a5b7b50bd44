"""Runs the files in examples/ as they are, but for addresses and the control socket."""

from collections.abc import Mapping
from pathlib import Path

from .kestrel import Kestrel
from .paths import KESTRELD, REPOSITORY
from .waiting import wait_for

EXAMPLES = REPOSITORY / "examples"


def example_text(name: str, replacements: Mapping[str, str]) -> str:
    text = (EXAMPLES / name).read_text()
    for old, new in replacements.items():
        assert old in text, old
        text = text.replace(old, new)
    return text


def start_example(kestrel: Kestrel, name: str, replacements: Mapping[str, str]) -> None:
    control = {"[router]": f'[router]\ncontrol = "{kestrel.socket}"'}
    config = kestrel.host.write(Path(name).name, example_text(name, {**replacements, **control}))
    kestrel.process = kestrel.host.start([KESTRELD, "--config", config])
    wait_for(kestrel.answers, "kestreld to answer")
