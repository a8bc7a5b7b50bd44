# Two providers flap for ever in waves (1200)

**Fixed,** before any release had it.

**Found by:** running every story of the simulator with each change counted as large. The stories have a few prefixes, and so never met a wave.

**How it shows:** Two peers both lower the preference of a customer that they share. Each takes the other's route and withdraws its own, and then both return to the customer. In waves that never ended, which breaks promise 3.
With default sizes it takes more than 2,048 groups. One attempt with real daemons and 6,000 prefixes did not show it.

**Cause:** A row of a wave skipped all of `Holds::follow`. But a wave only shows which backups are dead. It does not part routers that move in step, which is the job of stays and back-offs.

**Fix:** A wave counts as the answer to a hold's question, and as nothing else. In a wave, only a second return to the same route is a reason to stay, since the first is common while spares come out.

**A wrong guess:** Forbidding the stay of a route that a wave had just replaced brought back gaps in ASes of two routers.

**Left:** With four or more such providers that are 50 ms or more apart, a member can briefly be without a route.

**Test:** `LockstepInWaves` in `tests/sim/stories/lockstep_test.cpp`.
