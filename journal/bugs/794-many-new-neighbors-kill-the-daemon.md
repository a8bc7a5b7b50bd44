# A reload that added thousands of neighbors killed a daemon near its memory limit

**Found by.** A model testing the operator's tools.

**How it showed.** A reload with 8,000 new neighbors was refused until the limit allowed the file to be read. It was then accepted, and the daemon died of `std::bad_alloc`.

**Cause.** Nothing asked for the room of the neighbors themselves, or of the copies of their settings. They are made after the last point at which a reload can be refused.

**Fix.** A reload and a plan ask for that room, also with `--force`. A rollback does not ask, so `reload --confirm` keeps the room of the neighbors that it removes.

**Test.** `tests/system/stress/test_reload_of_many_neighbors_kills_the_daemon.py`, which failed before.

`test_rollback_of_many_neighbors_kills_the_daemon.py` in the same folder has the rollback. [Bug 800](800-replaced-neighbors-kill-the-daemon.md) has what the estimate misses.

**Cost.** The need is an estimate. Such a reload was measured to take 5.8 to 6.1 kB for each neighbor, with the reading of the file.
