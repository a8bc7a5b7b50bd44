# `ip route get` denied a working IPv6 route, and failed a test by chance

**Found by.** `test_host_at_random.py`, whose seed 0 failed in 6 of 16 runs on busy cores, with 9432fff too.

**How it showed.** A route of ours was in the kernel, and `ip route get` said "Network is unreachable" until any other route was written.

**Cause.** Linux, and not the daemon. IPv6 routes on one nexthop object share a cached entry for each processor, which points back at the route
that made it. `inet6_rtm_getroute` fails once that route is gone. Packets are still sent. Two routes on one object show it without any daemon.

**Fix.** After such a failure the tests write a route into an unused table, and ask once more.

**Test.** The same seed then passed 16 runs of 16.

**Cost.** None to the daemon.
