# A peer named another host as the next hop of the other family (mended in part)

**Found by:** a model reading the fix of [423](423-third-partys-link-local.md).

**How it showed:** Under `internet_baseline`, a peer on an IPv4 session gave another host's IPv6 address as a next hop, and the route was accepted.

**Cause:** Only next hops of the session's family were checked, even where `next_hops` listed the peer's address of the other.

**Fix:** A family is also checked if `next_hops` has an address of it that is not link-local.

**Test:** `tests/system/routes/test_peer_names_a_host_of_the_other_family.py`.

**Cost:** A `next_hops` that has some of the peer's addresses of the other family now needs all that it uses.

**Still open:** Without such an entry, nothing in BGP or in the file says which addresses are the peer's, and that case is marked. Rejecting them all would take every IPv6 route from released files that carry both families on one session. Trusting the first next hop would let the peer choose it. Comparing link-layer addresses in Linux's neighbor table would work, but the daemon neither reads nor fills that table, and that was not built.
