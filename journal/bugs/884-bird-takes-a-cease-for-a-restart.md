# A BIRD with `bfd graceful` may keep our routes after a Cease (open)

**Found by:** a model testing the fix of [881](881-stop-empties-the-kernel-without-a-drain.md). The bug is older than that fix.

**How it shows:** We have `graceful_restart`, and end the session with `disable`, `drain` or a stop that empties the kernel. BIRD 2.0.12 logs "BFD session down", begins to help our restart, and keeps our routes for 120 s.

**Cause:** BFD's thread sends AdminDown as soon as the session is lost, which can be before the NOTIFICATION is written. BIRD takes AdminDown for a failure, and then never reads the Cease.

**Attempt:** [This patch](../experiments/bfd-farewell-after-the-cease.patch) ends the BFD session 50 ms later, when BFD is next set up. In three runs of the test, 18 of 60 BIRDs kept our routes without it, and none with it.
It was not kept, since it came too late to be tested further, and it changes the end of every session. By reading, a session that returns within those 50 ms would keep its old BFD session, and a slower BIRD could still read the two in the wrong order.

**Test:** `tests/system/restarts/test_bird_keeps_routes_after_a_cease.py`, which is marked.
