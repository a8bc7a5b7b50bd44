# The lab forgave a paused router's resets without asking when they were

**Found by.** A model that read the changes to the checks.

**How it showed.** A link was cut for 4 s, or slowed for 1 s. Its session was reset without cause 20 s later, and both ends were paused at the next check. The run passed.

**Cause.** `SessionAudit::carry_over` gave a paused end a bare number of free resets, which was 2^30 after a slowed link.
Also, all faults between two checks shared one span of time, so the quiet time between two of them was excused too.

**Fix.** Each spell of faults has its own count and span, and a paused end keeps both. A router's last reset must lie in a span, and only spells that had begun by then count.
Routers give no time for their earlier resets, so those are still only counted.

**Test.** `test_a_pause_does_not_prolong_an_excuse` in `tests/system/operations/test_lab_verdicts.py`. Both its cases fail on 6ccd5251.

**Cost.** None.
