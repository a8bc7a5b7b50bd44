# Behind a stalled kernel, an ADD-PATH neighbor kept a replaced route

**Found by:** a model reading the fix of [bug 350](350-equal-backup-lost-behind-the-kernel.md).

**How it showed:** A provider replaced its route while the kernel stalled. A customer with ADD-PATH kept the old one for as long as the stall lasted.

**Cause:** A path counted as alive while its source had any offer. And a row has no deadline while its last installed route works, though a slow recipient may hold an older, dead one.

**Fix:** A path is alive only if its source's present offer gives the same digest. A dead one that awaits its successor gives the row a deadline.
A refresh now clears one bit of a digest and keeps the rest, so that it does not make a path look dead.

**Test:** `test_with_add_path_a_replaced_route_goes_and_a_beaten_one_stays`, which failed before.

**Cost:** If a recipient has several paths and the prefix must wait, a replaced path is withdrawn before its successor is sent.
