# A neighbor that only changed its paths killed a limited daemon

**Found by.** A model testing the daemon under stress.

**How it showed.** 30 peers offered the same 896,000 prefixes. One gave them 64 scattered paths. A bystander got 6/8, and the daemon died of
`std::bad_alloc`. So it did where the prefixes were in a catalog.

**Cause.** The growth was in split rows, spilled entries and a catalog's sets, and only offers and prefixes were charged. Scattered changes to a
catalog also took a whole set each until the next commit. And a limit that was set later was read only after growth, up to 0.1 s too late.

**Fix.** The installer counts the bytes of rows and sets that each source's offers add, and the guard charges them. Those that made the process no
larger within a second only refilled what was freed, and are forgotten. A long list of changes is joined before it grows. The limits are read each
second while the daemon runs.

**Test.** `tests/system/stress/test_split_rows_pass_memory_guard.py`. All four cases failed before.

**Cost.** A few multiplications for each split of a row, and reading the limits once a second.
