# A session's reset revived a next hop that the IGP had lost

**Found by:** a model testing real daemons.

**How it showed:** After its reflector reconnected, a dead exit's routes followed the host's default, and displaced a working provider's.

**Cause:** The loss was forgotten with the last session that named the next hop.

**Still open.** [A patch](../experiments/lost-next-hop-stays-dead.patch) passes the test, but nobody has tried to break it. With it, an iBGP next hop that has had a specific route takes no default, until a session with that very address comes up. Up to 4,096 are remembered, so that a neighbor cannot fill the memory.

**Test:** `tests/system/kernel/test_reset_revives_a_lost_next_hop.py`, marked.

**Cost of the patch:** Whoever replaces such routes by a default on purpose must restart the daemon, where a reset used to do.
