# With `multipath`, two reflectors sent each other a client's packets for good

**Found by.** A model testing the core. Version 0.3.1 has it too.

**How it showed.** Two reflectors had a session with each other and a link to each of two clients. The links were unnumbered, or the reflectors used `set_next_hop = "self"`. With no fault, 55% of the flows looped.

**Cause.** Each reflector had the client's route, and the other reflector's copy with that reflector as its next hop. The copy lost only by its longer cluster list, and every route that lost after the IGP cost took a share.

**Fix.** A route that loses to the best one at the cluster list takes no share. The identifier is compared first, so such a route is a copy from the same originator.

The invariant holds where each reflector is the next hop of what it sends. A router shares only with neighbors whose best route has a higher identifier than its own best, or the same identifier and a shorter cluster list. No packet can come back along such steps.

**Options that were only thought about.** BIRD's `bgp_rte_mergable()` ignores the cluster list. FRR has `maximum-paths ibgp N equal-cluster-length`, which compares the lengths of all routes. That is more than the invariant needs: a reflector would stop sharing between its own client's exit and an equally near exit in another cluster, which the manual of 0.3.1 promises. Testing whether the next hop is the sender's address would miss a loopback, the other family's address, and a next hop that a further reflector has passed on.

**Test.** `tests/system/kernel/test_reflectors_share_traffic_with_each_other.py`. All three cases fail without the fix. The simulator's reference has the same rule, written apart.

**Cost.** One originator's routes by way of different numbers of reflectors no longer share traffic, even where no loop would follow. The longer one remains a backup. No time was measured.
