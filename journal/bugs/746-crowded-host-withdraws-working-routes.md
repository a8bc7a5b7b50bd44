# On a busy core, a hold timer withdrew routes that had a backup

**Found by.** A model trying to break the fix of [720](720-failovers-starve-behind-other-work.md), which had caused it.

**How it showed.** Beside 40 busy programs, a frozen peer's hold timer expired. A customer lost all 20,000 routes for about a second, where they had been replaced in 0.7 s before.

**Cause.** A failover counted as late from 6 s before its deadline, and a hold timer expires 5 s before it.

**Fix.** It is late only once half of the time from that link's first failover to the deadline has gone too.

**Test.** `tests/system/deadlines/test_crowded_host_withdraws_working_routes.py`, which failed before.

**Cost.** Where a cut takes 4 s to notice, the withdrawals begin a second later. The crowded meshes were not measured again.

**What failed.** At first the time ran from the first large loss of any source. A tester showed that another neighbor's withdrawals, 5 s earlier, used it up. That is the test's first case.
