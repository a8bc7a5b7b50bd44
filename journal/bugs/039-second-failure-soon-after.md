# A second failure of the same routes loses packets for seconds

**Found by.** The benchmark `forwarding other-make --twice`.

**How it showed.** The next provider withdraws 900,000 routes 1 s after the first. At 2f01e63, on two cores of a busy machine, packets moved after 1.9, 2.3, 3.2 and 3.3 s.
It was 6.3 to 7.7 s when first measured. No promised deadline was passed.

**Cause.** A group holds one backup. Once its latch is tipped, its routes have no other until each has been rewritten, at 2.5 to 7 µs a route.

**Fix.** None. **Still open.**

**Test.** `test_a_moved_branch_has_its_next_backup_at_once` in `tests/system/test_latches.py` is expected to fail.

**Failed attempts.** A second tip replaced the tipped group's backup by the next one, in one request ([the patch](../experiments/second-tip.patch)). It passed the unit tests, and was
slower: 4.1, 4.3, 4.5, 5.3 and 6.0 s, two of them in turn with the old code. The probable reason is that Linux then announces each route of the group under its lock, while those that
had already left the group wait. A third member with a latch of its own was not built. It would multiply the groups by the number of third choices.
