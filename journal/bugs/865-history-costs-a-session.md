# The route history's growth closed an innocent neighbor

**Found by:** a model testing the operator's tools under a memory limit. c543695c died of it.

**How it showed:** A provider that only changed the paths of 20,000 prefixes was closed with Cease 6/8. With a large `history_kib`, it was closed again each time that it returned.

**Cause:** The history grew to its size without asking, and the guard charged that to whoever was sending.

**Fix:** The history is [expendable](../output-within-a-limit.md). Within the margin, it is cut to its latest 128 KiB before anybody is refused.

**Test:** `tests/system/stress/test_history_costs_a_session.py`, which failed before.

**Cost:** Near a limit, `history` and the ages of routes reach less far back, and say so. Nothing was measured.
