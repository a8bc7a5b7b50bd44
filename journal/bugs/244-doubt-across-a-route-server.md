# Two clients of a route server never settled while their customer was silent

**Found by:** a model checking a record of the core against the promises.

**How it showed:** The customer's routes flapped for the whole exchange 3 to 7 times a second, until the hold timer.

**Cause:** Each provider moved to the other's route, and withdrew its own from the backup's source. That is the server, which then had none for anybody. The tie-break compared our AS with the server's, so both were first, and they crossed again.

**Fix:** The tie-break takes the first AS of the path. The lower AS withdraws at once, and the other leaves its route with the server during the detour, so one route stays. [246](246-two-backups-never-settle.md) ends any lockstep that remains.

**Test:** `tests/system/deadlines/test_doubt_across_a_route_server.py`, and the story `Lockstep`.

**Cost:** The server hears that withdrawal up to 0.9 s later.

**Left:** If the lower AS begins to doubt just as the other's hold ends, both withdraw together, and the route is withdrawn until they have returned.
