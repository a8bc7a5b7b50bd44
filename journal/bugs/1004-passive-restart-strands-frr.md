# After our graceful restart, a `passive` or `range` session to FRR stayed down for two minutes

**Found by:** a model that replayed a report from FRR's tracker.

**How it showed:** With `graceful_restart = true`, a crash of 1 s left the session down until our restart time of 120 s had run out.

**Cause:** While FRR keeps a neighbor's stale routes, it calls once and then stops its connect timer (`bgp_timer_set`). We never called a passive neighbor, and a new run did not know a range's callers.

**Fix:** We call any neighbor for as long as it may hold our stale routes. That is the hold time plus our restart time, after a start or after a lost session that had agreed on graceful restart.
Only the neighbor's own NOTIFICATION rules it out, since ours may be lost. Every start counts, and not only one that finds kernel routes, because the neighbor cannot see that we rebooted.

Two things would have gone wrong with plain dialling. An unanswered call ends our help for a restarting neighbor, but a passive one may be behind a firewall, so there it ends nothing.
A passive neighbor on a loopback address is not called, since we might reach our own listener.
At first an application at another address of our host still was, and we refused our own OPEN for two minutes with "bad peer AS". Now a call whose two ends have one address is dropped and not repeated. It leaves one "Connection reset by peer" in the log.

**How the next run knows a range's callers.** These were weighed by reading, and only the last was built.

| source | what it misses |
| --- | --- |
| the gateways of the inherited kernel routes | reflectors and route servers without `[fib]`, multihop callers, and callers whose routes were not installed |
| a tag in the kernel, like the name tag | daemons without `[fib]`, which have no right to make one |
| the ARP and NDP tables | multihop callers. It also calls hosts that never were neighbors |
| sockets in TIME_WAIT | connections that ended with a reset, and any restart of over 60 s |
| a file beside the control socket | a reboot, which empties `/run` |

**Why the kernel is not enough.** The design says that a daemon stores nothing on disk, so the kernel's sources were looked at again. For an adjacent FRR they would do.
But the manual's own use of a range is a reflector whose clients call from their loopbacks. So a reflector with `[fib]` was killed for 3 s, with an FRR client at 10.255.0.2 behind one router.
The neighbor table then had only that router, and our leftover routes and next hops had only the routes' next hop. Neither had the client's address.
The session was back 1.2 s after the start with the file, and 119.3 s after it without, in one run each.

The file has only addresses, and each is checked against the ranges of the new configuration. Every route still comes from a fresh session, so promise 5 holds. It is written off the routing thread, and only by a daemon that has such neighbors.
systemd removes a runtime directory at every stop, so the unit now preserves it, and removes the socket itself. `systemd-analyze verify` accepts those lines, but they were not run under systemd.

**The file is only a hint.** The first version hung at its start on a pipe, read a file of any size into memory, wrote through a link in place of its draft, and never repeated a failed write.
It also walked the roster for each address. With a range of 16,384, a full list delayed the start by 18 s, and one of 55,000 addresses by over 60 s. Counting them instead takes about 1 s for either.

| the file is | what happens |
| --- | --- |
| missing | The range's neighbors must call, as before. |
| stale | Its addresses are listed as neighbors and called for about two minutes. In a full range they give way to any caller. |
| damaged | Lines that are not addresses in a range are ignored, and the file is written anew. |
| not a regular file, unreadable, or larger than any list (736 KiB) | It is named in the log and not read. |
| unwritable | The log says so once an hour, and the write is tried again every 5 s. |

**What stays:** After a reboot, an FRR from a range still waits out the 120 s, unless it was drained first. Our call has the host's default source address, so a neighbor that knows us by a loopback address needs `local_address`.

**Tests:** `tests/system/restarts/test_passive_restart_strands_frr.py` with the real FRR, and `tests/unit/router/restart_waits_test.cpp` for the times. Both fail without the fix.
`test_list_of_callers.py` and `test_call_back_reaches_ourselves.py`, beside the first, have the faults of the first version.
