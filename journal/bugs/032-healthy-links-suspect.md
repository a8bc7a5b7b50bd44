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

**Test:** `tests/system/sessions/test_growing_queue.py` delays every packet by a further second, and loses none. It is expected to fail.
