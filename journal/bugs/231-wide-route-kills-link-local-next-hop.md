# A static `2000::/3` towards a neighbor made all its routes ineligible

**Found by.** A model testing the fixes of the kernel's table. The fix of [230](230-lost-next-hop-falls-on-wide-route.md) caused it.

**How it showed.** An unnumbered provider gave a global next hop in no subnet of ours, and its link-local one. Once the operator added `2000::/3` over that link, every route of the provider was withdrawn.

**Cause.** The next hop had resolved by its link-local address, and now seemed to resolve by the wide route. That was taken for the loss of a specific route.

**Fix.** A next hop that would resolve without any route keeps its link-local address, wherever on the link the wide one leads ([330](330-lost-next-hop-takes-wide-route.md)).

**Test.** `tests/system/kernel/test_wide_route_kills_link_local_next_hop.py`.

**Cost.** None.
