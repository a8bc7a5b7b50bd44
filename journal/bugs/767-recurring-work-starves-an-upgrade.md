# Short jobs that recurred kept every upgrade from starting

**Found by:** two models, testing the connectors and the operator's tools.

**How it showed:** Under route churn, an upgrade was refused after 30 s if a lease was renewed each second, a neighbor flapped, or an RPKI file lay on a slow disk.

**Cause:** Churn keeps the router from being calm, so the upgrade waited for 3 s without an obstacle. Each short job began those 3 s again.

**Fix:** The moments between obstacles add up to the 3 s. In the last 3 s of its wait, the upgrade takes any moment without an obstacle.

That alone left the flapping neighbor's case failing. A session's loss was an obstacle for 5 s while the table was unsettled, and under churn it always is. The reason is promise 2, which has no time left after the hold timer has expired.
But a neighbor that closed its connection was heard a moment ago. Its loss now only bounds the pause, as each established session does, once the kernel has caught up and if at least 5 s are left.
Only a neighbor's latest loss was known, which became [bug 790](790-upgrade-forgets-a-lost-session.md).

**Test:** `test_recurring_work_starves_an_upgrade.py` and `test_rpki_file_blocks_an_upgrade.py` in `tests/system/restarts`.

**Cost:** An upgrade may now begin just after a short job, with holds still running. It already did so under churn.
