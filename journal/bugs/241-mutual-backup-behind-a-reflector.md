# Behind a reflector, a mutual backup withdrew a working route

**Found by:** a model checking a record of the core against the promises.

**How it showed:** A provider made its route longer at two clients of one reflector, a round trip apart. A third client's customer got a withdrawal.

**Cause:** One client was beaten, and withdrew. The other moved to the reflector's stale copy of that route, and withdrew at once from the backup's source, which is the reflector. That left it with neither.

**Fix:** A reflector keeps its client's route during the detour too. If it picks that route, it takes the backup away, and the client returns. Two reflectors that kept their routes with each other could forward in a circle, so a reflector withdraws at once as before.

**Test:** `tests/system/deadlines/test_mutual_backup_behind_a_reflector.py`.

**Cost:** The reflector hears that withdrawal up to 0.9 s later.
