# Policies without a stable state never settle

**Found by:** a model testing gray failures.

**How it showed:** Three providers peered with each other, and honored two usual communities that one customer set. Routes still changed every 3 to 4 s after 70 s, in three runs. No packet was lost.

**Cause:** The communities made a dispute wheel, which has no stable state in any BGP.

**Fix:** No router can settle it. Promise 3 now says that it needs a stable state, and `show churn` and `doctor` name the prefix.

**Test:** `test_a_dispute_wheel_is_named` in `tests/system/test_doctor.py`.
