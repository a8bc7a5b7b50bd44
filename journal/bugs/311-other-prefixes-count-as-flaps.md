# Losses of different prefixes in a catalog counted as one prefix's flapping

**Found by:** a model testing the core.

**How it showed:** An origin withdrew 20 prefixes, each once, 0.3 s apart. A router announced the dead backup of about half of them.

**Cause:** A regression of [246](246-two-backups-never-settle.md)'s toss. A bundle was counted by its row, and each lone loss is split into the same vacant row.

**Fix:** A bundle is counted by its first entry.

**Test:** `tests/system/deadlines/test_other_prefixes_count_as_flaps.py`.

**Cost:** None measured. A bundle's other entries share the first one's toss.
