# A terminal that stopped reading blocked the daemon

**Found by.** a model testing the daemon under stress

**How it showed.** With stderr on a pseudo-terminal that nobody read, the routing thread sat in `write` for good after
about 310 lines

**Cause.** `poll` says that there is room for some bytes, and a blocking write waits for room for all. A line of over 4
KiB could do the same on a pipe. A reader that was slow, but not stopped, could also take 0.1 s for every line

**Fix.** A timer's signal ends the write. The rest of the line goes ahead of the next one, so lines stay whole. All
waits together get 0.1 s at a stretch and a tenth of the time. `O_NONBLOCK` would change the descriptor for the shell
that shares it, and a thread would lose the last lines before a crash.

No signal ends a write to a frozen disk, so a log that is a regular file has a thread (`shell/io/file_log.hpp`). The routing thread waits
for each line while lines are written within 50 ms, so a crash loses none. It stops waiting when they are not, as on a crowded host a wait
would cost it its turn. Under `fsfreeze` the earlier daemon lost its session after 9 s, and this one kept it ([the run](../installation.md))

**Test.** `tests/system/stress/test_stalled_terminal_stops_daemon.py`, which also counts the lines;
`test_frozen_log_file.py` beside it, and `tests/unit/io/file_log_test.cpp`

**Cost.** Four more system calls for each line, or a thread and two switches to it if the log is a file
