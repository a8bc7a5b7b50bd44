# A customer that lowered its routes at two providers, one after the other, made a loop

**Found by:** a model trying to break the fix of [246](246-two-backups-never-settle.md), which caused it.

**How it showed:** Two providers peer and share an upstream. Their customer sent GRACEFUL_SHUTDOWN to one, and 0.25 s later to the other. Packets circled among the three, and the upstream then lost the route.

**Cause:** A route that had lost preference to an external backup took a detour. The first provider left its old route with the upstream, which went on offering it to the second.

**Fix:** That detour is undone. It also [tripped limits](217-detours-trip-a-limit.md), and both are worse than the short withdrawals that it prevented. The toss, which ends the flapping, stays.

**Test:** `tests/system/deadlines/test_demoted_one_after_the_other.py`.

**Cost:** The withdrawals of [245](245-doubt-across-two-members.md) and 246 are back, until the providers have settled.
