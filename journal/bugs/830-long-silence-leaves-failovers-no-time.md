# On an overloaded host, a long silence left failovers no time

**Found by:** a model testing the fix of [bug 720](720-failovers-starve-behind-other-work.md), which had caused it.

**How it showed:** Beside 40 busy programs, all 10,000 routes that had a backup were withdrawn at once. That happened when a neighbor with `graceful_restart = true` failed to return, and when one with `hold_time = 0` closed its session.

**Cause:** A late failover becomes a withdrawal, and its deadline counted from the source's last message. Both of those sources may be silent for long, so the deadline had passed before the routes were lost.

**Fix:** Failovers have at least 4 s from the first of them, and so replacements have at least 2 s. The hold timer leaves more than 4 s, so ordinary cuts are timed as before.

**Why a threshold:** Output does not know why a source was silent, and a router that was itself paused also finds every deadline past. Holds have a least wait for the same reason. The 4 s fit within the 5 s that promise 2 leaves after a session's end.

**Test:** `GivingWayWithoutAHoldTime.ReplacesTheRoutesOfASourceThatWasLongSilent`, which saw 600 withdrawals before.

**Cost:** If the first failover is marked less than 4 s before a real deadline, the withdrawals begin up to 2 s later than they did. It was not measured.
