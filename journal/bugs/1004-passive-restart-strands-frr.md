# After our graceful restart, a `passive` or `range` session to FRR stayed down for two minutes

**Found by:** a model that replayed a report from FRR's tracker.

**How it showed:** With `graceful_restart = true`, a crash of 1 s left the session down until our restart time of 120 s had run out.

**Cause:** While FRR keeps a neighbor's stale routes, it calls once and then stops its connect timer (`bgp_timer_set`). We never called a passive neighbor, and a new run did not know a range's callers.

**Fix:** We call any neighbor for as long as it may hold our stale routes. That is the hold time plus our restart time, after a start or after a lost session that had agreed on graceful restart.
Only the neighbor's own NOTIFICATION rules it out, since ours may be lost. Every start counts, and not only one that finds kernel routes, because the neighbor cannot see that we rebooted.

Two things would have gone wrong with plain dialling. An unanswered call ends our help for a restarting neighbor, but a passive one may be behind a firewall, so there it ends nothing.
A passive neighbor on a loopback address is not called, since we might reach our own listener.

**How the next run knows a range's callers.** These were weighed by reading, and only the last was built.

| source | what it misses |
| --- | --- |
| the gateways of the inherited kernel routes | reflectors and route servers without `[fib]`, multihop callers, and callers whose routes were not installed |
| a tag in the kernel, like the name tag | daemons without `[fib]`, which have no right to make one |
| the ARP and NDP tables | multihop callers. It also calls hosts that never were neighbors |
| sockets in TIME_WAIT | connections that ended with a reset, and any restart of over 60 s |
| a file beside the control socket | a reboot, which empties `/run` |

The file has only addresses. Each is checked against the ranges of the new configuration, so promise 5 holds. It is written off the routing thread, and only by a daemon that has such neighbors.
systemd removes a runtime directory at every stop, so the unit now preserves it, and removes the socket itself. That change was not run under systemd.

**What stays:** After a reboot, an FRR from a range still waits out the 120 s, unless it was drained first. Our call has the host's default source address, so a neighbor that knows us by a loopback address needs `local_address`.

**Tests:** `tests/system/restarts/test_passive_restart_strands_frr.py` with the real FRR, and `tests/unit/router/restart_waits_test.cpp` for the times. Both fail without the fix.
