# A standby is announced at each start (1102)

**Fixed** before it was released.

**How it shows:** Without `[fib]`, a router that started without a graceful restart announced its `unless_learned` routes until the real ones arrived, and drew their traffic.

**Fix:** They wait for the first tables by the rule that [the warm-up](../warm-up.md) uses.

**Tests:** `StartedStandby.WaitsForTheFirstTablesButNotForEver` and `test_a_standby_waits_for_the_first_tables`.
