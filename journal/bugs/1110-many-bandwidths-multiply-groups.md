# Many different bandwidths made thousands of groups beside a full table

**Found by:** a model testing weighted multipath, before its release.

**How it showed:** Three providers gave 5,000 sets of prefixes random bandwidths. With `weights = "bandwidth"`, their one group became 4,096, beside 900,000 routes.

**Why it matters:** Older kernels call `fib_flush` for each group whose last member goes (`__remove_nexthop_fib`). Removing 100 of these groups by name took 88 ms each on a busy machine, so losing all three providers would hold the routing lock for minutes.
That figure is derived, and was not measured on such a kernel. Linux 7.3 evidently walks once for all: there, the last member went in 0.1 to 3.1 s with 4,096 groups, and in 0.15 s with 31.

**Cause:** Further layouts of a set of next hops were limited by the table's size, but further weights were not.

**Fix:** One set of next hops has as many weights as make 16 million routes walked, and further prefixes take the nearest. When the table grows, those with fewest routes go. The same table now has 17 groups, or 30 if it grew afterwards.

**A wrong guess:** Losing all three took 7 to 9 s with weights on every route, against 0.6 s with equal shares, and the walks were blamed. It still takes 9.8 s with 17 groups. That time goes to writing the routes again, since unequal sharers have no backup.

**Tests:** `tests/unit/fib/weighings_test.cpp`.
