# Short cuts in a row withdraw a live neighbor's routes (open)

**Found by:** a model testing connections to other software. The released version has it too.

**How it showed:** Three cuts of 2.8 s, 2.9 s apart, withdrew the only routes of a live OpenBGPD or BIRD without BFD. A keepalive arrived between the cuts, and the session stayed up.
In three runs with ten neighbors each, every run lost some neighbor's route. With one cut, none did.

**Cause:** `LifeWatch` takes the first bytes after each cut for a backlog, and other software sends only one keepalive in such a gap. That keepalive counts as written at the arrival before it, which can be almost a hold time earlier than the verdict.

**Attempt:** [The patch](../experiments/date-from-the-latest-cut.patch) dates such a keepalive to the start of the latest cut, with the same credit as after a first cut. The reasoning is that anything written earlier would have got through.
It passed six runs of six, and the four tests of a cut that heals during a pause. But it failed `LifeWatch.TheLastOfThoseCountsOnlyFromTheOneBefore`, where a neighbor that has stopped kept its routes until 82.4 s instead of 70 s.

It was not kept, since that check would have to be loosened. The reasoning also has a gap, which was not tested: TCP may hold bytes from before the first cut until after the second, and the patch would then extend a frozen neighbor's deadline.

**Test:** `tests/system/sessions/test_short_cuts_withdraw_a_live_neighbor.py`, marked `known_race`.
