# `--check` passed a socket's path at which the daemon cannot start

**Found by:** a model testing the operator's tools. c543695c has it too.

**How it showed:** `control = "/run/kestrel"` passed the check, and the start then failed. So did a path that is a file, or lies under one.

**Cause:** The check looked only at the path's spelling.

**Fix:** It shares that part of the daemon's own check which holds for any user, and beside a running daemon. Permissions are still left to the start, since another user often runs the check.

**Test:** `tests/system/operations/test_check_passes_a_socket_that_cannot_start.py`, of which six cases failed before.

**Cost:** A few system calls in `--check`.
