# An expired IPv6 route was used for next hops

**Found by.** A model testing the kernel's table, as a lead.

**How it showed.** Learned routes kept the expired route's gateway for up to 30 s, while Linux used the next route.

**Cause.** Linux skips such a route at once, but reports only its collection. Nor does it report a renewal.

**Fix.** The routes are listed again when the first one is due, and every 3 s while one has expired. An expired path counts as dead. Linux tells only the first path's time of a multipath route, so
the others still count until they are collected.

**Test.** `tests/system/kernel/test_expired_route.py`.

**Cost.** A listing in the background for each lifetime of such a route, with at least 1 s between two.
