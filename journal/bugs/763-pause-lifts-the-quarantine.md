# A pause of our own lifted a leaker's quarantine

**Found by:** a model testing the core, by reading. The test below confirmed it.

**How it showed:** A neighbor in quarantine went on sending its table while the daemon was paused for 31 s. On waking, the daemon accepted all 500 of its routes.

**Cause:** A table that has not grown for 30 s is taken for whole, and that timer ran before the waiting bytes were read.

**Fix:** The quarantine is not lifted by that timer while the socket has unread bytes.

**Test:** `tests/system/routes/test_pause_lifts_the_quarantine.py`.

**Cost:** A neighbor without End-of-RIB stays in quarantine for as long as it sends faster than we read.

**A second look:** A model testing this fix began the waiting bytes with 16 KiB of churn, and all the routes were accepted again. A read is handled in steps of that size, and the rest of it counted as read.
It now counts as unread. The test has that case too.
