"""Where the programs under test are."""

import os
import re
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("KESTREL_BUILD", REPOSITORY / "build"))
KESTRELD = BUILD / "bin" / "kestreld"
KESTRELCTL = BUILD / "bin" / "kestrelctl"
KESTREL_LAB = BUILD / "bin" / "kestrel-lab"

# A sanitizer has its own allocator, so a sanitized daemon's size says nothing.
SANITIZED = KESTRELD.exists() and bool(re.search(b"__[at]san_init", KESTRELD.read_bytes()))
