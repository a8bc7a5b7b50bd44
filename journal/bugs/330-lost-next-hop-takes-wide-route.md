# A next hop with a link-local address fell on `2000::/3` again

**Found by.** A model trying to break the fixes of the kernel's table. The fix of [231](231-wide-route-kills-link-local-next-hop.md) caused it.

**How it showed.** The route to a provider's loopback was deleted. Its routes followed `2000::/3` to another router on that link.

**Cause.** The link-local address only excused the next hop from the rule of [230](230-lost-next-hop-falls-on-wide-route.md). The wide route still gave the gateway.

**Fix.** Such a next hop falls on its link-local address, as it does under a default.

**Test.** `tests/system/kernel/test_lost_next_hop_takes_wide_route.py`.

**Cost.** None.
