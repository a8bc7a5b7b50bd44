# Over 4,096 routes of the host left the callers of a range unprotected

**Found by:** a model testing the kernel's table. Earlier lists count it under 232.

**How it showed:** An own prefix's `unreachable` route kept a caller from connecting.

**Cause:** Each of the host's routes in a range is looked at whenever the host changes, and is copied for the callers. Beyond 4,096, the whole range was given up.

**Fix:** In such a range, only the parts where a route of ours would take callers are surveyed and copied. The work then follows the conflicts, and not the size of the host's table.

**Test:** The two tests with `MANY` in `tests/system/kernel/test_range_of_all_addresses_stays_locked_out.py`.

**Cost:** One more lookup for each route of ours in such a range, which was not measured. The copies are bounded at 50,000. If the host has more routes than that, as with another daemon's Internet table, a learned route is judged when it comes, but not when the host later gains a route around it.

**Regression,** found by a model testing the fix. When 20,000 routes of the host appeared under one learned route, routing stalled for over 20 s. That route was judged again for each of them, and each judgment walked them all.
It is now judged once (`test_crowded_range_stalls_routing.py`). With 20,000 routes inside an own prefix, a change of the host took 26 ms of processor time.

## Beyond 50,000 routes

That is **still open**. `tests/system/kernel/test_huge_host_table_locks_out_a_caller.py` has a marked test for the route that the host gains later, and one for an own prefix that holds over 50,000 of the host's routes.

An attempt lifted the bound ([the patch](../experiments/guesses-about-the-host.patch)), and passed both. But every change of the host surveys all copies again, on the routing thread. These are means of five changes on a busy machine, with the host's routes inside an own prefix.

| routes of the host | processor time for a change, with and without the bound | memory, with and without |
| --- | --- | --- |
| 50,001 | 15 and 166 ms | 21 and 35 MB |
| 200,000 | 15 and 653 ms | 49 and 177 MB |

Beside another daemon's Internet table, which changes all the time, routing would hardly run. A fix needs the watcher to say which prefixes have changed, and that was not built.
