# Upgrading one router at a time from c543695c made packets loop

**Found by:** a model testing upgrades.

**How it showed:** Four Kestrels with default settings stood in a line, and one was a reflector. With two of the others upgraded, two routers forwarded to each other for good, even without MEDs.

**Cause:** The fix of [414](414-hidden-med-makes-a-loop.md) gave the capability a new value, so each version took the other for another make. The old routers then hid their MEDs from the new ones, which is bug 414.

**Fix:** Our OPEN also has the old value, and says there that we do not reflect. An old router then sends us its true MEDs, and is never asked to compare them all.
An old reflector does ask that of the old routers, so we too compare all MEDs and remove none while we have a session with one. Around an old reflector the AS then acts as it did before the upgrade began.

**Not chosen:** Reading the hidden MED as absent mends the case without MEDs, but the true MED is lost. That was reasoned, and not built.

**Test:** `tests/system/routes/test_beside_an_old_reflector.py`, with a scripted old router. `tests/system/restarts/test_rolling_upgrade_makes_no_loop.py` needs a build of c543695c.

**Cost:** Seven bytes in an iBGP OPEN, and some code that serves only the old version.

**Left:** An old router still hides its MEDs from other makes, so bug 414 lasts in such an AS until the old routers are gone.

**Since deleted:** The old value, the rule beside an old reflector and both tests served only version 0.3.1. e0211dd8 reads a missing `KMED` as it read our zero byte.
A reflector and two borders were run in five mixes with it, and then upgraded. MEDs were removed throughout, and no session ended.
