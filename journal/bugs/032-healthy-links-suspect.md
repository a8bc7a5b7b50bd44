# Healthy links become suspect (cannot be wholly prevented)

**Found by:** the lab, a few times in runs of thousands of daemons, and `links calm`.

**What was run:** Twelve idle sessions for a minute, with packets dropped at random in each direction.

| loss | suspicions with BFD | without | resets |
| --- | --- | --- | --- |
| 1% | 0 | 0 | 0 |
| 5% | 0 | 0 | 0 |
| 25% | 9 | 31 | 0 |

Sixteen sessions that flooded a link of 6 Mbit/s with 400 ms of queue each became suspect once.

**Why no fix is possible:** A link is suspect when BFD is unheard and TCP leaves our bytes unanswered for some tenths of a second. A
run of losses, a queue that grows by as much, and a starved neighbor that holds its socket's lock all show exactly that, and so does
the start of a cut. Only waiting tells them apart, and every real cut would lose its packets for that much longer. So the harm is
kept small instead: such a link's only routes stay in use while any of the neighbor's bytes arrive.

**Not reproduced:** The two suspicions between Kestrels within one machine. They need thousands of daemons, and none was run for this.

## The withdrawals (fixed)

The harm was not always small. When a round trip of 2 ms jumped to 0.6 s, nothing arrived for about 0.45 s, and routes without a backup were withdrawn.

They now go only once neither BFD nor TCP has been heard for 0.9 s, which is BFD's usual detection time. Between two Kestrels whose least round trip is under 1 ms, they
still go with the suspicion, since such a link has no queue that long. Backups take over as soon as before. No invariant would do in place of the time, for the reason above.

| way to measure the 0.9 s | verdict |
| --- | --- |
| wait until BFD goes down | that takes 1.02 s between Kestrels, 3 s while one rests, and 0.5 s with a neighbor that asks for three packets |
| a fixed wait after the alarm | the alarm comes 170 ms after the last packet between Kestrels, and 300 ms or more with others |
| BFD reports its negotiated times, and the judge counts from the last packet | chosen |

**Cost:** A dead member that is distant, or speaks only standard BGP, leaves the mesh up to 0.5 s later. Near Kestrels pay nothing. These are six cuts for each build,
in three alternating runs of 100 daemons with 100,000 prefixes on three cores:

| | detection | cut-to-clean |
| --- | --- | --- |
| 6396996 | 0.33 to 0.38 s | 0.56 to 0.78 s |
| with this rule | 0.33 to 0.39 s | 0.66 to 0.70 s |

Each run had a third cut within the minute, which counts as flapping and so waits for the hold timer. It took 7.1 to 7.5 s before, and 7.1 to 8.4 s after.

**The limit:** A queue that leaves a silence of 0.9 s is taken for a cut until it delivers. A longer `bfd_interval_ms` rides it out.

**Test:** `tests/system/sessions/test_growing_queue.py` has the jump to 0.6 s, the limit and the remedy.
