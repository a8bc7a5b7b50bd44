# ADD-PATH corrupted a session to an FRR that had it off in one family

**Found by:** a model that replayed a report from FRR's tracker.

**How it showed:** With `disable-addpath-rx` in one family, FRR 8.4 either ended the session every 2 s, or silently lost prefixes of the other family.

**Cause:** FRR lists that family with the value 0. RFC 7911 §4 says to ignore such a capability, so we sent no path identifiers. But we had offered them, and FRR expected them in the other family.

**Fix:** An entry with an unknown value is skipped, and the others count. FRR's own reader does the same.

**What stays:** A session that e0211dd8 had brought up in this state is already corrupt, and an `upgrade` does not mend it. In 4 of 12 such upgrades FRR still lacked a prefix afterwards, and in the others the session came up anew. Reset it after the upgrade.

**Tests:** `tests/system/add_path/test_add_path_off_for_one_family.py` and `tests/unit/wire/add_path_capability_test.cpp`. Both fail without the fix.
