# On a crowded host, failovers starved behind work that could wait

**Found by:** the lab, with 1,000 daemons on 8 cores in standard BGP. It is a part of bugs 1, 11 and 45.

**How it showed:** After a partition, neighbors kept a cut link's routes for 14.3 to 41 s, which breaks promise 2.

**Cause:** The whole repair needs more processor time than the deadline leaves. Linux shared it evenly between the first hop, which the promise covers, and all later hops.

**Fix:** After a large loss on an overloaded host, later hops [give way](../giving-way.md), and late failovers become withdrawals. That page has the figures, the failed attempts, and why it takes a timer.

**Test:** `GivingWay` in the router's unit tests. With giving way turned off, its two stories of the fix fail. Each of the four stories of its limits fails when that limit is taken out.

**Cost:** On a host that other programs overload, routes that a neighbor has withdrawn or replaced in bulk can have their successors announced up to 10 s later. In one trial they took 5 s in place of 2. A late failover leaves the neighbor without a route for a while.
The daemon reads its own waiting time from `/proc` up to 20 times a second, which was not measured.

It also caused [bug 830](830-long-silence-leaves-failovers-no-time.md), and made [bug 831](831-giving-way-misses-the-deadline.md) likelier.

**Left:** Two partitions in four were still late, by up to 0.4 s, so `test_standard_bgp` stays marked. Neighbors with export rules, with ADD-PATH or at a route server are sent everything as before.
