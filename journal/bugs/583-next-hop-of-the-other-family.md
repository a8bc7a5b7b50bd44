# A peer named another host as the next hop of the other family (mended in part)

**Found by:** a model reading the fix of [423](423-third-partys-link-local.md).

**How it showed:** Under `internet_baseline`, a peer on an IPv4 session gave another host's IPv6 address as a next hop, and the route was accepted.

**Cause:** Only next hops of the session's family were checked, even where `next_hops` listed the peer's address of the other.

**Fix:** A family is also checked if `next_hops` has an address of it that is not link-local.

**Test:** `tests/system/routes/test_peer_names_a_host_of_the_other_family.py`.

**Cost:** A `next_hops` that has some of the peer's addresses of the other family now needs all that it uses.

**Still open:** Without such an entry, nothing in BGP or in the file says which addresses are the peer's, and that case is marked. Rejecting them all would take every IPv6 route from released files that carry both families on one session. Trusting the first next hop would let the peer choose it.

**Failed attempt:** [A prototype](../experiments/next-hops-and-drain-order.patch) made Linux resolve such a next hop, and accepted it only if it had the link-layer address of the peer. It passed the marked test, but each of these ran once and went wrong.

| case | result |
| --- | --- |
| the peer holds another host's address while it announces, and then gives it up | the route stays accepted, and leads to that host |
| the peer's own address comes up 1 s after its UPDATE | the route is still rejected 5 s later |
| the next hop has another link-layer address, as the peer's second router has | the route is rejected, though a released file accepts it |
| 20 next hops that do not answer | the routing thread stood still for 3.3 s |

Following the neighbor table without blocking would mend all but the third. But every such route would then depend on an entry that expires, and a peer that sends from a second router would lose its routes at an upgrade.
