# A wide device route beat a link-local next hop

**Found by.** A model testing the kernel's table, as a lead.

**How it showed.** With `fd00::/8 dev tun0`, a neighbor's routes with a global next hop in that block went into the tunnel, though the neighbor gave its link-local address too.

**Cause.** Any route without a gateway counted as proof that the global address is on that link.

**Fix.** That takes a subnet of ours, a host route, or the session's own link.

**Test.** The last test of `tests/system/kernel/test_foreign_link_local_next_hop.py`.

**Cost.** None.
