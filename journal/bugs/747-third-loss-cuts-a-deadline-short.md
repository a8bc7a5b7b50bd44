# A third loss of a session cuts a stale route's time short (open)

**Found by.** A model trying to break the fix of bug 760. Before that fix, such a route went at once.

**How it shows.** With `graceful_restart = true`, a route of the second session goes about 4 s after that session's end, although the neighbor asked for 20 s.

**Cause.** There is one set of older routes, and it has the earliest of their deadlines. So a route goes early, and never late.

**Still open.** No fix was tried. It would take a set for each loss.

**Test.** `tests/system/restarts/test_third_loss_cuts_a_deadline_short.py`, which is marked.
