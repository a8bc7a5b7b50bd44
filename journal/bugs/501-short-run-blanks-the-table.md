# A run that reached no neighbor made an emptied table count as preserved

**Found by:** a model testing [the blank tag](new-empty-kernel-table-is-a-reboot.md).

**How it showed:** After a graceful stop, a link went down, the daemon ran briefly, and the link came back. The next start told a customer that forwarding was preserved, which lost its packets for 30 s.
Also, a restart was cold if a reload had turned `graceful_restart` on.

**Cause:** The tag was put at the start, and said only that this run had written no route. The customer still held the routes of the run before.

**Fix:** The tag says that no neighbor holds a route that needs the kernel. A run without routes puts it if it found one, or once all sessions with the key are up, or once the restart time of our OPEN has passed.

**Test:** `test_emptied_kernel_is_called_preserved.py` and `test_restart_without_kernel_routes_is_cold.py` in `tests/system/restarts/`.

**Cost:** Within 120 s of a cold start, a router without kernel routes restarts cold if such a neighbor is absent, or is a range.
