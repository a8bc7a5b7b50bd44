# `drain` gave siblings no time to pass GRACEFUL_SHUTDOWN on

**Found by.** A model reading the code. Another then reproduced it on a real daemon.

**How it showed.** On a router whose only other neighbors were siblings, a drained customer's route gave way at once to one sibling's transit route. Another sibling may not export that, so its providers would get a withdrawal without the wait.

**Cause.** The first step was taken only beside a provider, a peer or an iBGP neighbor.

**Fix.** It is also taken beside a sibling.

**Test.** `tests/system/operations/test_tools_overlook_a_state.py`.

**Cost.** Such a drain takes one more wait.
