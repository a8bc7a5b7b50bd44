# A session's reset revived a next hop that the IGP had lost

**Found by:** a model testing real daemons.

**How it showed:** After its reflector reconnected, a dead exit's routes followed the host's default, and displaced a working provider's.

**Cause:** The loss was forgotten with the last session that named the next hop.

**Fix:** A next hop that has had a specific route during a session takes no default afterwards, whichever kind of session named it. A session with that very address ends that, since it shows that the default leads there.
A next hop in the subnet of the sender's own link is not remembered, since that subnet comes and goes with the session. An upgrade hands the record over.

**Test:** `tests/system/kernel/test_reset_revives_a_lost_next_hop.py`.

**Cost:** Whoever replaces specific routes by a default on purpose can no longer use a reset. A route that covers the routers' addresses does it at once, and so does a restart.
At most 4,096 next hops are remembered while they lack a route or a session, so that a neighbor cannot fill the memory.

**An earlier patch** did this only for iBGP, and never freed a place among the 4,096.

**Regressions,** found by a model testing the fix. A session with the next hop's address revived it only at the host's next change, or not at all if it was up before the reset.
It now does so at once, and a next hop with a live session is not remembered. Also, a host route straight onto the sender's link passed for its subnet.
The tests are `test_next_hop_stays_dead_beside_its_session.py` and `test_reset_revives_a_next_hop_on_the_reflectors_link.py`.

**An attempt at the restart** needed no memory: an iBGP neighbor's next hop takes the default route only while a session with its very address is up ([the patch](../experiments/guesses-about-the-host.patch)).
It passed the marked test. But it makes every reflected route unusable on a router that reaches the other borders by its default alone, which c543695c's manual allows.
Of the 62 other cases that were run, which have iBGP and a default route in their files, the two of `test_plan_changes_resolution.py` failed for that.
A fresh daemon sees the same host and the same UPDATE in both networks, so no rule can be right for both.

**A second attempt at the restart** kept the next hops that had had a specific route in a file beside the control socket ([the patch](../experiments/next-hops-file.patch)). It passed the marked test, and was taken out again.
On a router whose specific route had been replaced by a working default, the routes then stayed out of use through every later restart, where e0211dd8 used them again.
A restarted daemon must rebuild its table from its configuration and fresh sessions alone, and the file's only effect was to keep routes out. `test_next_hops_are_known_not_guessed.py` now tests that.

So the restart is **still open**, and `test_restart_revives_a_lost_next_hop` is marked. A probe that the default route answers with "unreachable" would be a fact, and needs no memory. It has not been tried.
