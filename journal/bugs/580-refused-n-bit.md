# A neighbor that refused the N bit never got a session

**Found by:** a model testing the fix of [457](457-concession-outlives-its-cause.md), which caused it.

**How it showed:** A router offered graceful restart, but answered our N bit (RFC 8538) with NOTIFICATION 2/0. Handshakes then failed for ever.

**Cause:** We left graceful restart out, saw it in the neighbor's OPEN, took the concession back, and were refused again. Nothing remembered that this had been tried.

**Fix:** The offer shrinks by two more steps. The first clears the N bit. The second leaves out even the newer capabilities that the neighbor has. It is taken only on proof: the neighbor answered an OPEN without them, and then refused one with them before it had sent its own. So a router that refuses every OPEN for a mistake of its own never reaches that step, and 457 stays fixed. Both steps are forgotten when the neighbor's OPEN changes.

**Test:** `test_a_neighbor_that_refuses_the_n_bit_keeps_graceful_restart` and the next test in `tests/system/test_refused_capability.py`.

**Cost:** Such a neighbor needs up to six handshakes. If refusals for another cause end just after the N bit was cleared, sessions lack that bit until the neighbor's OPEN changes.
