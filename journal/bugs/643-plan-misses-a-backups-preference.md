# `plan` missed a change of a backup's preference

**Found by:** a model testing the operator's tools.

**How it showed:** A reload raised the LOCAL_PREF of a `send_backup` neighbor's routes from 99 to 200, and `plan` had counted none as altered.

**Cause:** Only the sender knew the rules that lower a further path.

**Fix:** They are in `core/add_path/spare_rank.hpp`, which both use.

**Test:** `tests/system/add_path/test_plan_misses_a_backups_preference.py`.

**Cost:** `plan` does more work for each further path, which was not measured.
