# The memory guard did not see the limit of a version 1 control group

**Found by.** A model reading the guard.

**How it showed.** With such a limit, a neighbor that brought too much was never closed. Debian 12 uses version 2, but a container has its host's version.

**Cause.** Only `memory.max` was read.

**Fix.** `memory.limit_in_bytes` is read too, where the memory controller is mounted alone at `/sys/fs/cgroup/memory`.

**Test.** The case `version-1` of `test_at_a_memory_limit_the_neighbor_that_brought_too_much_is_closed` failed before. Its files are made up: no real limit was tried.

**Cost.** A few more files are read each second.
