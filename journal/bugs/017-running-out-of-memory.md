# Running out of memory killed the daemon

**Found by.** the project's own manual, and a review of the design

**How it showed.** The guard saw only neighbors' input, and only the limits at the start. A large file, an RPKI cache or
64 control requests could end the daemon

**Cause.** `bad_alloc` is not caught, and a control group kills without one

**Fix.** Limits are read again as memory grows. Reading files for `reload` and `plan`, receiving and indexing RPKI
records and reading control requests run under `run_if_memory_allows`: `operator new` then throws before half the margin
is gone, and the work is refused. A reload that adds more own prefixes than would fit is refused by an estimate. An
allocation that does fail in the table still ends the daemon, as its structures cannot be unwound. An `announce` of a
further prefix is refused once half the margin is gone; a script could kill the daemon with those.

If other processes of the control group take the memory, no allocation fails: the kernel sends SIGKILL to the process with the highest
score, which nothing in that process can catch, and lowering one's own score takes a capability that the service lacks. So the unit sets
`OOMScoreAdjust=-900`, which outweighs the seven eighths that the daemon may hold, and `OOMPolicy=continue`, or systemd would stop
the service when any of them is killed. With 70 small processes in a group of 60 MB, the daemon was killed before, and now only they are
([the run](../installation.md)). Nothing can help if the limit is lowered below what the table needs, or if the memory belongs to no
process, as with files in a tmpfs

**Test.** `tests/system/stress/test_memory_limit.py`. The unit's keys need systemd and root, so only that run tries them

**Cost.** A test of a thread-local pointer in each `operator new`. A cache's records are copied while its changes are
applied

**What remains.** `tests/system/stress/test_lowered_limit.py` lowers `RLIMIT_DATA` below what the table takes, and checks that the session or the daemon then ends. The next route's
allocation then fails in the table, and ending a session takes memory before it frees any. Under a control group the kernel kills at once, so no fix is possible there. Under
`RLIMIT_DATA`, a reserve that is given back to the heap at the first failure might do; that has not been tried. The case of other processes has no test, as a control group needs root
