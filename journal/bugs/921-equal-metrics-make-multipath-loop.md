# With `multipath` and IGP metrics that are all alike, two inner routers loop packets (open)

**Found by.** A model testing the core. Version 0.3.1 has it too.

**How it shows.** Four routers stand in a line, with a full iBGP mesh between loopbacks: border, inner, inner, border. Every IGP route has metric 20 in the kernel, as FRR writes them. Both inner routers use both exits, and 23% of the flows looped between them for good. On one machine that takes a different `fib_multipath_hash_seed` for each.

**Cause.** Sharing among resolved next hops is free of loops because each hop is nearer to an exit by the IGP's cost. A constant metric says nothing of distance.

**Why no rule in the router can fix it.** This is an argument, and no code was tried. Give the three links the true costs 20, 10 and 10. The first inner router then has the same sessions, the same BGP routes, and the same gateways and metrics to both borders as in the loop. There it is right to use both exits, and the manual promises that it does. With costs 10, 10 and 20 the same holds for the second. A rule that shares in these two networks therefore shares at both routers in the loop. The inner routers send each other no route, so BGP tells them nothing more. Only the metric to the other inner router's loopback differs, and a cost of 10 on that loopback makes it 20 too.

What is left takes away something that works:

- Sharing only among next hops on our own links ends iBGP multipath over an IGP.
- Distrusting metric 20, or FRR's protocol numbers, ends it for every fabric whose IGP is FRR, where the exits usually are equally near. It also misses static routes with one metric.

**Test.** `tests/system/kernel/test_equal_metrics_make_multipath_loop.py` is marked. Its `test_true_metrics_control` is the first network of the argument.

**The manual** gives the condition under Multipath.
