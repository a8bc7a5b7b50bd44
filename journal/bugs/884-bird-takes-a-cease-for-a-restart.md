# A BIRD with `bfd graceful` could keep our routes after a Cease

**Found by:** a model testing the fix of [881](881-stop-empties-the-kernel-without-a-drain.md). The bug is older than that fix.

**How it shows:** We have `graceful_restart`, and end the session with `disable`, `drain` or a stop that empties the kernel. BIRD 2.0.12 logs "BFD session down", begins to help our restart, and keeps our routes for 120 s.

**Cause:** BFD's thread sends AdminDown as soon as the session is lost, which can be before the NOTIFICATION is written. BIRD takes AdminDown for a failure, and then never reads the Cease.

**First attempt:** [This patch](../experiments/bfd-farewell-after-the-cease.patch) ends the BFD session 50 ms later, when BFD is next set up. In three runs of the test, 18 of 60 BIRDs kept our routes without it, and none with it.
It was not kept, since it came too late to be tested further, and it changes the end of every session. By reading, a session that returns within those 50 ms would keep its old BFD session, and a slower BIRD could still read the two in the wrong order.

**Fix:** With `graceful_restart = true`, the AdminDown that follows our NOTIFICATION waits until the neighbor has closed its end of the connection, and so has read it, or until we give that connection up.
That needs no guess at how slow BIRD is, and other sessions end as before. A session that returns first keeps its BFD session, which is still up.
By reading, a reload that removes the neighbor ends its BFD session without that wait. All 32 BIRDs that were removed so dropped our routes.

**Test:** `tests/system/restarts/test_bird_keeps_routes_after_a_cease.py`, with ten BIRDs. Without the fix, both cases failed in four runs of four. With the fix, both cases passed 20 runs of 20 on crowded cores.
