# A withdrawal waits for two detours in a row

**Found by:** the simulator's checks of pacing, in `campaign --overlaps --features --first 53`. With `KESTREL_PROMISES_ONLY=1` that run passed.

**How it shows:** A router's withdrawal from an iBGP neighbor may wait for 0.9 s, but is due to wait for 1 s or more.

**Cause:** A trace of the row's changes showed this. At 97.246 s route A yields to an iBGP route, and a detour begins. At 97.652 s route B, from another source, wins. The hold ends at 97.656 s. One iBGP neighbor is sent B, but the other's socket is full, so it still has A. At 97.657 s B yields to an iBGP route. That began a second detour, which kept A at the slow neighbor though only B was known to work. The guard against this covered only earlier routes that were gone, and A was merely beaten.

**Fix:** No detour begins while a neighbor on a sound link holds an earlier route from another source. Neighbors on suspect links do not count, since they would prevent every detour for as long as the doubt lasts. The price is that the prefix's other holders also get their withdrawals at once in that case.

**Failed attempts:** Two guessed that the second change was between non-clients' iBGP routes, and left those out of `is_withdrawn_inside` and of `is_detour`. Neither changed the result. A third guess was that a due withdrawal was put off, but the slow neighbor was owed an announcement.

**Tests:** `DetourFromABackup` in unit/router/detour_test.cpp, and `sim_overlaps_31`.
