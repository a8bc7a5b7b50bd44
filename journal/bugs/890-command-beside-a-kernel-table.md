# The history check blamed a kernel for a command that came after its table

**Found by:** a model running `kestrel-history campaign --fib --commands` with seed 9106.

**How it showed:** The check said that a kernel lacked a prefix at 3.940 s, which had been announced at 3.940 s. The daemon was right.

**Cause:** A round's first command follows the checkpoint's last table at once. The replay orders events by their nanoseconds, but it rounded the times of commands down to milliseconds, and so put this one before the table. A `withdraw` had the same fault.

**Fix:** Commands take their place in the replay by their own nanoseconds. No slack was added: a command that comes one nanosecond before a table still counts against it.

**Test:** `PlantedCommandAtAKernelTable` in `tests/history/planted/commands_test.cpp` plants each command a nanosecond before and after the table. The two later ones raised the false alarm before.

**Cost:** None.
