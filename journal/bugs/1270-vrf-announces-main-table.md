# A daemon in a VRF announces the main table's routes (1270)

**Fixed,** before any release had it.

**How it shows:** A daemon under `ip vrf exec` that has no `[fib]` and redistributes `"static"` announced the static routes of the rest of the host, and none of its VRF's. `plan` and `while_host_has` read the same wrong table.

**Cause:** The VRF's routes were told apart by the table in `[fib]`, which is `main` if there is none.

**Fix:** Without `[fib]`, the table to read is the VRF's own (`fib_for_reading`).

**Test:** `test_a_vrf_without_a_fib_announces_only_its_own_static_routes` in `tests/system/vm/test_kinds_of_link.py`.
