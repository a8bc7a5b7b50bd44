# A session stayed down after the rollback of a mistyped limit

**Found by:** a model testing the release.

**How it showed:** It waited for `max_prefixes_restart`, though it had never passed the limit that was in force again.

**Cause:** A rollback restored orders, but not penalties. So it also forgot the wait of a neighbor that the reload had removed.

**Fix:** A closure records what the neighbor had sent, and only a new session, `enable` or `reset` clears that record. If the record is still the one from before the reload, the rollback restores the old penalty. A newer record is judged by the restored limits.
A penalty also passes by address between a listed neighbor and a range that covers it.

**Failed attempts:** The first version also pardoned a neighbor that had passed a raised limit. The second guessed from which file was stricter. That went wrong when a reload raised one limit and lowered another, dropped `max_prefixes_restart`, or was followed by `enable`. The third at first dropped a quarantine from before the reload along with an excused closure, as a model testing it found (`test_rollback_lifts_an_older_quarantine.py`).

**Test:** `tests/system/routes/test_rollback_leaves_the_operator_cut_off.py` and `test_reload_forgets_a_penalty.py`.

**Cost:** None.
