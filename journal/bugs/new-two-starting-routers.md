# Two starting routers wait for each other

**Found by:** a model testing the core.

**How it showed:** Two borders had `graceful_restart` towards their providers, but not towards each other. Started together, they announced nothing for 60.3 s.

**Cause:** The wait for End-of-RIB covers all sessions, but only those with the key carry the Restart State bit that would end it.

**Fix:** Every session that has the capability carries the bit. Such a neighbor then sends its table without waiting for ours.

**Test:** `tests/system/restarts/test_two_starting_routers_wait_for_each_other.py`.

**Cost:** If both restart at once, the routes that pass through both can be withdrawn for a moment, as they are with the key on that session. A model testing the fix saw that in 3 of 8 runs.
The minute of silence used to hide it, when the router nearer to the routes had started first.

**A regression.** The bit stayed for 120 s, so a neighbor that started later did not await our table. Without the key it is now set only while we defer (`test_late_restart_bit_cuts_the_wait.py`).
