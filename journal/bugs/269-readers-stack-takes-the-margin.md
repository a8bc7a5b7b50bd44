# The first reload aborted a daemon that had just 8 MiB left

**Found by.** A model trying to break the fixes of the memory guard.

**How it showed.** `RLIMIT_DATA` was set under a running daemon, 8,192 KiB above its size. A `reload` or `plan` of the unchanged file ended in SIGABRT.

**Cause.** Threads' stacks were bounded only by the limits at the start. So the reader's took all of the margin, and not even its refusal could be written.

**Fix.** The bound follows each reading of the limits, and such a stack takes 1 MiB.

**Test.** `test_the_readers_stack_takes_the_margin`, in `tests/system/stress/test_refused_reload_aborts.py`. It failed before.

**Cost.** None. A limit that leaves just that 1 MiB is below what the daemon needs, as in [17](017-running-out-of-memory.md).
