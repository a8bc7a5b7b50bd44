"""Where the programs under test are."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("KESTREL_BUILD", REPOSITORY / "build"))
KESTRELD = BUILD / "bin" / "kestreld"
KESTRELCTL = BUILD / "bin" / "kestrelctl"
KESTREL_LAB = BUILD / "bin" / "kestrel-lab"

# AddressSanitizer holds freed memory back, so a sanitized daemon's size says nothing.
SANITIZED = KESTRELD.exists() and b"__asan_init" in KESTRELD.read_bytes()
