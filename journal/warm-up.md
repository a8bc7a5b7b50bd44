# When a router that starts may announce

**The problem.** With `[fib]`, each route is announced once the kernel has it. But a default route, or one of
our own prefixes, is in the kernel at once, and draws traffic that needs all the other routes.

`test_restart.py` restarts the router that carries all of a multihomed member's traffic, under an echo flow of up
to 500 datagrams a second. The customer takes only a default route. The machine had 32 cores, and a load of 300 to 700.

| design | routes | datagrams lost |
| --- | --- | --- |
| 0.1.0 | 10,000 | 40 of 76 |
| 0.1.0 | 900,000 | 2,536 of 8,171 |
| drain on SIGTERM, announce at once | 10,000 | 43, 37 and 36 of about 1,370 |
| drain, and announce nothing until the tables are in the kernel (**chosen**) | 10,000 | 0, 0 and 0 of about 1,360 |
| the same | 900,000 | 0 of 9,390 |

Two other designs were not built:

- **Announce at once, with GRACEFUL_SHUTDOWN.** A single-homed router would be reachable a few seconds sooner. But
  not every neighbor honors the community, and the whole table would be sent twice.
- **Hold back only the default and our own prefixes.** A customer's prefix draws traffic whose replies need the table too.

**Bounds.** Many routers send no End-of-RIB without graceful restart, which the promises rule out. So a pause of 2 s
stands for one. A neighbor that is down costs 4 s, which is two of Kestrel's redials, and the whole wait ends after 30 s,
half of promise 3. These three were reasoned, not tuned.

Routers that start together do not wait for each other: one that is warming up sends its End-of-RIB over an empty table.
So in a cold start of a whole mesh the wait protects little, but there is no other path to protect then.
