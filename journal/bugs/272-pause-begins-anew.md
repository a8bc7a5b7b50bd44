# A moment on time put a late router's announcements off for another 4 s

**Found by:** the simulator, `--storms --behind --first 4200009000`.

**How it showed:** A new route had not left after 6 s. The manual says that announcements leave every 4 s.

**Cause:** One turn in which the router was not swamped began the pause anew, though nothing had been announced. That could repeat for as long as links kept failing.

**Fix:** The pause begins anew only once the backlog has left, or after 0.5 s on time.

**Test:** `BehindAfterACut.AMomentOnTimeDoesNotPutNewRoutesOffAgain` in `late_router_test.cpp`.

**Cost:** Not measured on running daemons.

**Left:** If input is waiting throughout, new routes spend the first half second after the pause waiting for it, and so leave only after the next pause, at 8.5 s.
A draft of the test showed that. Mending it moves work into the time before promise 2's deadline, so it needs a run of 1,000 daemons.
