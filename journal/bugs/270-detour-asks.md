# A detour outlasted its timer, or began without cause

**Found by:** the simulator: `--storms --behind --liars --first 3001029004` (without crowded hosts), `--storms --route-server --first 4100010001` and three more.

**How it showed:** A neighbor that may not have the new route kept the old one for up to 1.7 s, or 5 s on a late router. The manual allows 0.9 s.

**Cause:** During the detour the backup became worse, and a third route won. The router asked about that one, and the withdrawals waited for the answer.
Also, a backup whose prefixes have paths of their own was taken to lead through the doubted AS when that was our own (`--storms --behind --liars --first 4200010002`).

**Fix:** Such a detour goes on by its timer, which doubles. A doubted internal link makes no detour with an external backup.

**Test:** `DetourThatEndsAtAPeer` in `detour_test.cpp`. The second cause has only its seed.

**Cost:** That third route is announced unconfirmed. Not measured on running daemons.
