# A withdrawal waits for two detours in a row (open)

**Found by:** the simulator's checks of pacing, in `campaign --overlaps --features --first 53`. With `KESTREL_PROMISES_ONLY=1` that run passes.

**How it shows:** A router's withdrawal from an iBGP neighbor may wait for 0.9 s, but is due to wait for 1 s or more.

**Cause:** The prefix's first hold runs from 97.246 s to 97.656 s. Its route changes again 1.4 ms later, before the withdrawal has been written, and that begins a second hold.

**Failed attempts:** Two guessed that the second change was between non-clients' iBGP routes, and left those out of `is_withdrawn_inside` and of `is_detour`. Neither changed the result, and both were undone.

**Test:** `sim_overlaps_31`, which fails.
