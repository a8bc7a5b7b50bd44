"""Where the programs under test are."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("KESTREL_BUILD", REPOSITORY / "build"))
KESTRELD = BUILD / "bin" / "kestreld"
KESTRELCTL = BUILD / "bin" / "kestrelctl"
KESTREL_LAB = BUILD / "bin" / "kestrel-lab"
