# `show unexported` left out a prefix whose best route was the neighbor's

**Found by.** A model reading the code. Another then reproduced it on a real daemon.

**How it showed.** The neighbor got no route for the prefix, although another neighbor offered one, and the listing was empty.

**Cause.** Only a route server's clients were judged against further offers.

**Fix.** The listing shows the best offer of another neighbor, and says why that is not sent.

**Test.** `tests/system/operations/test_tools_overlook_a_state.py`.

**Cost.** None.
