# BFD noticed a cut 3 s late after each upgrade

**Found by:** a model testing upgrades.

**How it showed:** A session whose link was cut during an upgrade ended after 3.9 s, and after 8 s where upgrades came in a row.

**Cause:** The old program went on reading packets after it had saved BFD's state. One of them could be a neighbor's request to wait for its own upgrade, so the new program always waited as if it had been.

**Fix:** BFD's thread saves its state and makes the exec without reading in between, so each later packet waits in its socket. The extra wait remains only where one may be missing: after a program without this fix, after a rollback, or if a socket is over half full.

**Test:** `test_bfd_notices_a_cut_during_an_upgrade_in_its_own_time` in `tests/system/restarts/test_upgrade_leftovers.py`.

**Cost:** None was measured. The detection time still starts afresh in the new program. The neighbor still waits up to 3 s for us, since nothing can send while the program starts. [Bug 669](669-slow-start-ends-bfd.md) has an attempt that sends from a second process.
