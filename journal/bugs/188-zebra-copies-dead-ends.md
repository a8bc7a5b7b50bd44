# When FRR started beside Kestrel, a lifted blackhole went on discarding

**Found by.** A model testing the kernel's table.

**How it showed.** zebra 8.4.4 started while Kestrel had a `blackhole` or `unreachable` route, and wrote a copy at metric 20. The copy outlived the request,
the own prefix and Kestrel itself.

**Cause.** zebra takes the routes of protocol 186 for its own leftovers, and installs them before it sweeps. It passes over routes on objects that it does not know.

**Fix.** Dead ends keep their type, and point at an object on `lo`, one for IPv4 and two for IPv6. While the loopback is down Linux allows none, so they then go without.

**Test.** `tests/system/kernel/test_zebra_copies_discard_routes.py`.

**Cost.** `ip route` shows `nhid N dev lo` on such routes, and the objects stay until the daemon stops.

**Failed attempts.** A copy that is deleted is written again by zebra at once. A blackhole object makes `unreachable` routes silent in IPv6. Another default protocol would break
what selects `proto bgp`, and zebra logs an error for each route on an object that it does not know.

At first IPv6 had one object, and Linux caches one fate for all routes on it. So blackholes answered with ICMP, as a model trying to break the fix found (`test_dead_ends_share_a_cache.py`).

**Still open.** Routes that name their gateway, beyond the budget of objects or on a crowded link, are copied too. They exist in order to have no object.
Another `protocol` avoids that. No other fix is possible: in FRR 8.4.4's `rt_netlink.c`, zebra takes every route of protocol 186 in its tables for its own, whatever its metric, scope or flags, and
passes over only those on an object that it does not know. Giving just these routes another protocol would hide them from whatever selects `proto bgp`, which the manual promises. Giving each an
object brings back the table walks of [87](087-many-next-hops-lost.md).

The file's last test is expected to fail. It passed at times, since zebra's sweep at its start removes the routes that it has worked through by then. With 20,000 such routes it failed 12 times of 12.
