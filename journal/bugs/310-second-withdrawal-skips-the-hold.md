# The second withdrawal of a prefix within 5 s skipped the hold

**Found by:** a model trying to break the fixes of repair.

**How it showed:** An origin withdrew a prefix twice, 3 s apart. The second time, 4 of 6 routers announced a dead backup.

**Cause:** A regression of [246](246-two-backups-never-settle.md)'s toss. Falling back on a route and then losing it were two returns to it.

**Fix:** The loss of the counted route ends its count, so a backup that dies in each round never comes to a toss. Being left with no route is counted apart.

**Test:** `tests/system/deadlines/test_second_withdrawal_skips_the_hold.py`.

**Cost:** A count takes 6 bytes instead of 4.
