# After an upgrade, BFD had no priority over routing

**Found by:** a model testing upgrades.

**How it showed:** Without `CAP_SYS_NICE`, all threads of the new program had the same niceness.

**Cause:** Such a daemon lowers its routing thread, and cannot undo that. That thread made the exec, so every new thread inherited its niceness.

**Fix:** BFD's thread makes the exec. It first takes on the routing thread's signal mask, processors and other settings, but keeps its own niceness. The new program lowers its routing thread only once it has committed, so a rollback starts from the same level.

**Test:** `test_bfd_keeps_its_priority` in `tests/system/restarts/test_upgrade_leftovers.py`.

**Cost:** None was measured. A daemon whose running program lacks this fix has already lost the level, and needs a restart to regain it.
