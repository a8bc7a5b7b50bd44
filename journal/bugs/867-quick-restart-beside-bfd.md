# After a crash, a quick graceful restart loses our routes at BIRD and FRR (open)

**Found by:** a model testing the connectors.

**How it shows:** BIRD has `bfd graceful` and a detection time of 1.5 s, and we are back after 1 s. It ends the new session, and drops our routes until we send them again. FRR did so too, unless it had `check-control-plane-failure`.

**Cause:** We open BGP while the neighbor's BFD session with the old process is still up, so that session's failure hits the new BGP session.

**Still open.** No fix was tried.

**Test:** `tests/system/restarts/test_quick_restart_beside_bfd_loses_routes.py`, which is marked.
