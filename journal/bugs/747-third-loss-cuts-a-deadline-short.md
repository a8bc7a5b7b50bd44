# A third loss of a session cut a stale route's time short

**Found by.** A model trying to break the fix of bug 760. Before that fix, such a route went at once.

**How it showed.** With `graceful_restart = true`, a route of the second session went about 4 s after that session's end, although the neighbor asked for 20 s.

**Cause.** There was one set of older routes, and it had the earliest of their deadlines.

**Fix.** Each older row has the number of its deadline, in as many bits as the largest number needs (`RowNumbers`). A set for each loss was dropped on paper, since a flapping neighbor would need thousands.
Deadlines that are less than a second apart share a number and the earlier time. That bounds the numbers by the restart time, so 13 bits are always enough.

**Test.** `tests/system/restarts/test_third_loss_cuts_a_deadline_short.py` loses five sessions, and holds each one's route to its own time from both sides. Before the fix, the third route went after 17 s of 20.

**Cost.** Two losses take one bit for each row as before, four take two, and eight take three. It was not measured.
