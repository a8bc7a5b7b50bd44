# A next hop stays dead after its router's graceful restart (open)

**Found by.** A model trying to break the fix of [503](503-reset-revives-a-lost-next-hop.md). It fails at 0b9a948f too.

**How it shows.** The host route to an iBGP neighbor is replaced by the default route. A new session with that address revives it as a next hop, but not if the neighbor comes back by graceful restart.

**Cause.** By the code, only a new source revives an address, and a restarting neighbor's source outlives its session.

**Still open.** No fix was tried.

**Test.** `tests/system/kernel/test_next_hop_stays_dead_after_a_graceful_restart.py`, which is marked.
