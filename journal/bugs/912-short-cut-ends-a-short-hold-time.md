# With a hold time of 3 s, a cut of 0.9 s ends sessions (open)

**Found by:** a model testing connections to other software. The released version has it too.

**How it showed:** With `hold_time = 3` and no BFD, five cuts of 0.9 s ended the sessions of 5 of 16 BIRDs. The promise is that a cut of up to a third of the hold time ends none. The finder saw hold times of 4 s and more hold.

**Cause:** It was not traced. By arithmetic, a keepalive that is lost at the start of the cut is resent 1.4 s later, and the one before it is a second older. BIRD shortens its hold timer at random, to as little as 2.25 s.
That does not explain the sessions that Kestrel's own hold timer ends.

**Attempt:** [The patch](../experiments/keepalives-twice-a-second.patch) sends a keepalive every 0.5 s at this hold time, which by that arithmetic should be enough. It did not help. In each of two runs, 6 sessions of 16 ended. BIRD's timer ended six of the twelve, and Kestrel's ended the others.
So the arithmetic is not the whole cause. The patch could not have stayed anyway, since RFC 4271 §4.4 allows only one keepalive a second.

A trace should come next. The test cuts a link by taking its port out of the bridge, and it has not been ruled out that traffic resumes later than the port returns.

**Test:** `tests/system/sessions/test_short_cut_ends_a_short_hold_time.py`, marked `known_race`. It failed at its symptom in 12 runs of 12.
