# A second speaker on a neighbor's host took its session

**Found by:** a model that replayed a report from MetalLB's tracker.

**How it showed:** A node ran BIRD with graceful restart, and a load balancer called from the same address. The newcomer replaced BIRD, whose routes went.

**Cause:** Once a neighbor had asked for graceful restart, its session gave way to any acceptable OPEN (RFC 4724 §4.2).

**Fix:** It gives way only to an OPEN that lists a family for graceful restart, with the same identifier and AS. After any other, the stale routes would be dropped anyway, so haste gains nothing.
Asking only for the capability would not do, since FRR and Kestrel send it by default, without families.

**Cost:** A neighbor that has really restarted with another OPEN gets in at its next attempt, once our keepalive has drawn a reset. That is the rule without graceful restart too.

**Test:** `tests/unit/session/second_speaker_test.cpp`, which fails without the fix. The finder's script with the real BIRD passes.
