# A next hop stayed dead after its router's graceful restart

**Found by.** A model trying to break the fix of [503](503-reset-revives-a-lost-next-hop.md). It fails at 0b9a948f too.

**How it showed.** The host route to an iBGP neighbor was replaced by the default route. A new session with that address revives it as a next hop, but did not if the neighbor came back by graceful restart.

**Cause.** Only a new source revived an address, and a restarting neighbor's source outlives its session.

**Fix.** Every session that comes up revives its own address, for the routes of all neighbors that name it.

**Test.** `tests/system/kernel/test_next_hop_stays_dead_after_a_graceful_restart.py`, also with ADD-PATH. Another lost next hop must stay dead there.

**Cost.** The neighbor's stale routes become usable with its new session, and not only at its End-of-RIB. No time was measured.
