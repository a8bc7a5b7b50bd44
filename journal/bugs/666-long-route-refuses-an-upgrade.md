# One very long route refused every upgrade

**Found by:** a model testing upgrades.

**How it showed:** A neighbor without four-byte AS numbers sent a path of 17,000 ASes. The upgrade failed with "too long to be saved".

**Cause:** Routes are saved as UPDATEs with four-byte numbers, and that path fits none.

**Fix:** Such a route is saved as its attributes, in a record of its own, and goes through import like any other.

**Test:** The first test of `tests/system/restarts/test_upgrade_leftovers.py`.

**Cost:** A program without this fix refuses a state that has such a route, and cannot save one.
