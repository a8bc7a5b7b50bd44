# An upgrade's pause kept a lost neighbor's withdrawals beyond their deadline

**Found by.** A model reading the fix of bug 767. It was then reproduced on real daemons.

**How it showed.** A neighbor's hold timer expired while another's socket was full. The first came back and closed its session again, and an upgrade began.
With a new program that took 6 s to start, the withdrawal came 18.1 s after the route's source was last heard, against a deadline of 14 s.
A restarting neighbor that never returned did the same with one loss, in 17.1 s. There the upgrade had been waiting for just the moment when the stale routes went.

**Cause.** The deadline was read from the neighbor, which knows only its latest loss, and only when its session ended. A neighbor that a reload had removed was not asked at all.

**Fix.** The router itself remembers the deadlines of the last 5 s (`RecentLosses`). A session's end adds one, and so does the end of the help for a restart, unless `graceful_restart = true` has traded promise 2 away.
The rule that uses them is that of bug 767. A neighbor that has returned no longer blocks an upgrade merely because its deadline is unknown.

**Test.** `tests/system/restarts/test_upgrade_just_after_a_loss.py`. Its cases `twice`, `removed` and `stale` failed before.

**Cost.** By reading: under constant churn, a neighbor with a hold time below 8 s that loses its session every few seconds can now keep an upgrade from starting. Disabling that neighbor ends the wait.
