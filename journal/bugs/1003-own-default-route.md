# An originated default route discarded traffic, and went to providers

**Found by:** a model trying Kestrel as an operator would.

**Cause:** It was an own prefix like any other. It beat the provider's default, became an `unreachable` route, and could go to everyone.

**Fix:** It is still the installed route, so customers get it as before. But the kernel gets the best default route from another AS, or none. It goes to no provider or peer, from our other routers either.

A test with two routers showed a further fault. At LOCAL_PREF 400 it displaced the provider's default at the other router, which then withdrew the only route that we could forward by. It now has LOCAL_PREF 0 on iBGP.
The kernel never follows another router's originated default from a router that has its own, since the two would loop.

Two siblings that both originated one did loop, so a default that begins at a sibling or a customer is not followed either (`test_own_routes_make_no_loops.py`).
A first try went by the route's reach. It missed them, since such a route arrives with OTC as a provider's does.

A reflector that originated one made a loop, which is [bug 1330](1330-reflectors-default-loops.md). Two borders that both originated one could not back each other up, which is [bug 1331](1331-two-own-defaults-discard.md).

**Still open:** A sibling prefers it to its provider's default, since LOCAL_PREF does not cross eBGP. If we have no other, the packets of both are discarded, as at e0211dd8.

**The attempt at that.** [A patch](../experiments/a-siblings-default-yields.patch) ranks a default route that begins at a sibling just below a provider's. Its first story then passes, which fails without it.
But its second story, a fabric of siblings below one border, works today and breaks. A spine prefers the default that has come round by a leaf, with three ASes in its path, to the border's own. So it was not kept.
To lower every default from a sibling would keep the fabric, but would move the traffic of each sibling that has a provider only as its backup. That was not built.

**Rejected:** letting it lose to any learned default, as the generated one does. Customers without `default_route` would have lost it whenever a provider sent one.

**Test:** `tests/system/kernel/test_own_routes_discard_no_traffic.py`.
