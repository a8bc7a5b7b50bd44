# A reflector withdrew a route before it sent the backup

**Found by:** a model testing c543695c.

**How it showed:** A reflector had a prefix from two clients, and lost the better one. A third client got a withdrawal, and then the backup.

**Cause:** After a loss, iBGP neighbors get a withdrawal while the backup is held. That release did so even if the backup was itself an iBGP route.

**Fix:** The present core announces such a backup to iBGP neighbors at once (`wait_outside` in `core/output/waits.cpp`). It has done so since 25b9b02d, but had no test.

**Test:** `tests/system/routes/test_reflector_withdraws_before_the_backup.py`, which fails with c543695c.

**Cost:** None.
