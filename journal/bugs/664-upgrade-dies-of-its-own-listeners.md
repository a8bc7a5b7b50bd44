# An upgrade killed the daemon, because it could not listen on its own ports

**Found by:** a model testing upgrades on real daemons.

**How it showed:** The process aborted with "Address already in use". It needed neighbors at one address on two links beside several values of `tcp_mss`, or metrics on an IPv4-mapped address.

**Cause:** In the first case, a new wildcard socket was bound without `SO_REUSEPORT`, beside inherited ones that are bound to links. In the second, the inherited socket was not recognized, since only its address was unmapped. The rehearsal opens no socket, and the old program failed in the same way.

**Fix:** A new socket shares the port if the inherited ones do, and both addresses are unmapped. And when the old program returns, a listener that it cannot open is only logged, since it has nothing to fall back on. A reload tries again.

**Test:** `test_upgrade_dies_of_its_own_listeners.py` and `test_upgrade_dies_of_a_mapped_metrics_address.py` in `tests/system/restarts/`, and the last test of `test_upgrade_leftovers.py` there.

**Cost:** None.
