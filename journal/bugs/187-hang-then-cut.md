# A neighbor that hung before a cut kept its only routes until the hold timer

**Found by:** a model testing sessions, links and BFD.

**How it showed:** The neighbor was paused, and cut off 2 s later. Its link became suspect, but its only route stayed.

**Cause:** Its kernel's acknowledgements ended BFD's alarm, and BFD, now down, raised no other.

**Fix:** The alarm is remembered until the neighbor's own bytes have arrived too.

**Test:** `tests/system/sessions/test_hang_then_cut_keeps_only_route.py`.

**Cost:** None.
