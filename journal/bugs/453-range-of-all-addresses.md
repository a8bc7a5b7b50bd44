# A range of all addresses stayed locked out

**Found by:** a model testing real daemons.

**How it showed:** A caller behind the default route, inside an own prefix, got through only with a narrower range.

**Cause:** The lookup gave up on any prefix whose first address is not routable.

**Fix:** A prefix that begins at zero is looked up.

**Cost:** Such a range now brings the callers' `ip rule`. Callers that `rp_filter` locks out are not helped.

**Test:** `tests/system/kernel/test_range_of_all_addresses_stays_locked_out.py`.

**With `rp_filter`.** Linux looks up an ARP request like a packet of the host's own without a port, so our blackhole for a caller on the link kept it from getting an answer. In strict mode, so did any route over another link.
Each such route now gets a copy of the subnet's route in the callers' table. One more rule picks those copies for the host's own packets from an address of that subnet, and exists only while `rp_filter` would drop a request.
The cost is that such packets of the host then go onto the link. Forwarded packets do not. The test is `tests/system/kernel/test_rp_filter_locks_out_a_caller_on_the_link.py`.

**Rejected.** Leaving those routes out would lose a moved server's traffic, or ignore a blackhole. Rules that jump past TCP, UDP and ICMP would have moved the host's tunnels to every service address in the range.

**Still open,** each with a marked test. With [a block on the loopback](451-callers-rule-moves-other-packets.md) no rule may be added, and without a rule Linux cannot route
our answers apart from other packets. Routes by type of service need no rule, but anybody's packets can bear that type, and would then circle.
The bound of 4,096 routes of the host [has since become 50,000](660-many-host-routes-lock-out-callers.md).
