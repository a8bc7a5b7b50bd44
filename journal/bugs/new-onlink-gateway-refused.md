# Linux 6.1 refused an IPv6 gateway that a route on another link covers

**Found by.** The system tests, on Linux 6.1 in an emulator.

**How it showed.** Seed 1 of `test_lookups_at_random.py` on Debian's 6.1.197: "refused the gateway: Invalid argument" for good,
though Linux reached it.

**Cause.** Gateways are written `onlink`. In 6.1, `ip6_route_check_nh_onlink` demands that the main table's longest match be on
that link, even if it is dead or is a learned route of ours.

**Fix.** After that error an IPv6 gateway is written again without the flag. Linux's own search keeps to the link.

**Test.** `test_a_learned_route_over_another_link_costs_no_gateway` in `tests/system/kernel/test_dead_routes.py`. It fails without
the fix only on such a kernel.

**Cost.** None.
