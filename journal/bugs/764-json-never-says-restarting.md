# Only the table of neighbors said `restarting`

**Found by:** a model testing the connectors.

**How it showed:** `--json`, `--details` and `show neighbor` gave a restarting neighbor's state as `active`.

**Cause:** The state was replaced only where the table is printed.

**Fix:** The record itself says `restarting` until the session is back. From then on it says `established`, which scripts wait for. The looking glass keeps to BIRD's states.

**Test:** `test_the_operator_sees_what_is_stale` in `tests/system/restarts/test_helping.py`.

**Cost:** A script may meet a new value of `state`.
