# Other programs that keep the kernel busy delay our backups

**Found by.** The benchmark of cuts, beside other network tests.

**How it showed.** Packets took up to 2.9 s to move. To reproduce it, four `ip nexthop replace` in another namespace each had Linux announce 300,000 routes, and a provider closed its session
meanwhile. Its one route reached the backup after 1.4 and 1.7 s, against 9 and 19 ms without them.

**Cause.** Linux changes nexthop objects under one lock for the whole machine, `rtnl_mutex`, and holds it through such a walk.

**Fix.** None is possible in a daemon. The failover is already one request, and the first that is sent. No process can take that lock from another, and what the kernel
does by itself on a lost carrier needs it too. Sessions and withdrawals do not wait, since another thread writes. Announcing a backup that the kernel lacks would draw packets into a black hole.

**Test.** `tests/system/kernel/test_busy_kernel.py` checks that packets take the backup once the lock is free. It runs alone, since it stalls every test beside it.

**Cost.** None.
