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

**Routes that name their gateway** were still copied: those beyond the budget of objects or on a crowded link. In FRR 8.4.4's `rt_netlink.c`, zebra takes every route of protocol 186 for its own, whatever its metric, scope or flags, and
passes over only those on an object that it does not know. Giving each an object brings back the table walks of [87](087-many-next-hops-lost.md).

**Second fix.** The default protocol is 179, after BGP's port. Linux's header names no user of it, whereas 187 to 189 and 192 belong to other routing protocols. Scripts that select `proto bgp` must change.
The default metric went from 32 to 35 at the same time, since BIRD's is 32, and Linux refused our route for a prefix that BIRD had installed. 33 is where a static route "just behind Kestrel" is likely to be.
Below 32, our IPv4 routes would have beaten BIRD's while our IPv6 routes lose to them.

A daemon with the default protocol also sweeps protocol 186 in its table at its start, but only if a crashed Kestrel's objects or metrics are there. Always sweeping it would go on removing other daemons' routes, as the old default did.

The file's last test passed at times before the fix, since zebra's sweep at its start removes the routes that it has worked through by then. With 20,000 such routes it failed 12 times of 12.
`tests/system/test_forwarding.py` has the upgrade and BIRD's metric.

**Its cost.** A running zebra 8.4.4 now logs an error for each route that we write on an object: 5,000 for 5,000 routes, against none with protocol 186. It leaves the routes alone.
So `protocol = 186` stays useful beside FRR with a large table, and the first fix stays for it.
With that protocol, zebra still copies routes beyond the budget of objects, which a marked case of the last test shows.

**An attempt at that** gave every next hop its objects, with no budget and no crowded links ([the patch](../experiments/guesses-about-the-host.patch)). The marked case then passed in its one run, and in three of three with the budget alone lifted.
But `ACrowdedLinksCarrierTakesFewWalks` then counted 601 walks of the table for a lost carrier, in place of 1, and each is what [87](087-many-next-hops-lost.md) measured at 0.1 s for a full table.
A small table did not show that: with 2,500 next hops and 17,500 routes, taking the link down took 0.04 s either way. A full table was not tried. A neighbor could also make two objects for each of its routes, so the attempt was not kept.
