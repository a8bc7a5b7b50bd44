# A reload's new own prefixes overtook its withdrawals

**Found by:** a model trying to break the fix of bug 276, which widened it. With a short list of own prefixes, e131e18 has it too.

**How it showed:** One reload made an export rule refuse 900 routes, and added 900 own prefixes. A provider with a limit of 1,300 closed the session.

**Cause:** Own prefixes with the same attributes are few rows, and so went as lone changes, which wait for no revision.

**Fix:** While an export rule is being applied, what a reload's own list changes is no lone change.

**Test:** `tests/system/operations/test_own_additions_outrun_export_rules.py`.

**Cost:** Such a reload's new prefixes wait for its export rules.
