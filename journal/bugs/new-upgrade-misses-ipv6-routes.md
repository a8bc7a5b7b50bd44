# An upgrade withdraws IPv6 routes while another program removes its own

**Found by:** a model testing upgrades.

**How it showed:** With 50 unrelated routes coming and going each second, an upgrade withdrew working routes as refused by the kernel.

**Cause:** Linux's IPv6 listing skips routes while others are removed, and does not say so. A skipped route of ours was not inherited, so adding it failed with EEXIST.

**Fix:** The listing is no longer trusted to show that an IPv6 route is absent. While the last run's routes are being taken over, each is written as a replacement, unless another program has one at our metric.

**A skipped route that nobody offers** goes with its nexthop object. A discard route's object used to stay, and 11 of 5,000 such routes stayed with it.
Runs now use two sets of those IPv6 objects in turn. A skipped route without an object, such as a `throw` route, would still stay.

**Test:** `tests/system/restarts/test_upgrade_misses_ipv6_kernel_routes.py`.

**Cost:** Each IPv6 discard route is replaced in place after a restart or an upgrade.
