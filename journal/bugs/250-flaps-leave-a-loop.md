# Two bursts of flaps left a forwarding loop

**Found by:** a model trying to break the second fix of [156](156-reflectors-never-settle.md). No release had it.

**How it showed:** In an AS without MEDs, a provider flapped a prefix nine times, rested 6 s, and flapped three more times. 96 s later two routers still forwarded to each other.

**Cause:** The second burst looked like an oscillation that returns, so one router pinned the farther exit for good. The pin won before the cost at that router alone, and the next one on the way sent the packets back.

**Fix:** The pin is undone.

**Test:** `tests/system/deadlines/test_flaps_leave_no_loop.py`.

**Cost:** Most of 156 is open again.
