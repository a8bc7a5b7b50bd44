# `wait` returned too soon in two cases

**Found by.** Leads from reading the code.

**How it showed.** `wait established` succeeded while a neighbor was down for passing its limit, so `wait established && confirm` would have confirmed a limit that was too low.
`wait settled` succeeded before the records of a cache that a reload had put in another's place.

**Cause.** `max_prefixes_action = "disable"` looked like an operator's `disable`. The feed did not count a handover as pending.

**Fix.** Both count. A handover ends after 30 s at the latest, which is within the default timeout.

**Test.** `test_a_neighbor_over_its_limit_can_be_kept_down` in `tests/system/test_staying_down.py`, and `test_exchanging_the_only_cache_lets_no_invalid_route_in` in `tests/system/test_rpki.py`.

**Cost.** None measured.
