# A paused helper took its answered call for unanswered

**Found by:** a model testing the core.

**How it showed:** A helper was paused for 2.5 s within a round trip of dialling a restarting neighbor. It dropped that neighbor's routes, although the host had answered.

**Cause:** After a pause the timers may run before the socket's event is read, and `Session::dial` went by the session's own state.

**Fix:** It asks the socket, and leaves an attempt that was accepted or refused for the host to report.

**Test:** `tests/system/restarts/test_paused_helper_drops_stale_routes.py`.

**Cost:** Two system calls for each attempt that times out.
