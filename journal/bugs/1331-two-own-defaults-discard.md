# Of two borders that originated a default route, the one that lost its provider discarded

**Found by:** a model testing the fix of [1003](1003-own-default-route.md). At e0211dd8 both borders discarded all the time.

**Cause:** Each border announced only its own default, and neither followed the other's, since the two could loop. Nothing said which of them had a way out.

**Fix:** An own default route has LOCAL_PREF 3 on iBGP, in place of 0, while a usable provider offers its router a default that ranks above 3. The kernel may follow a colleague's that has this preference.
A router that says so forwards by a route that beats every such default, so it follows no colleague's. Routers in between prefer the border with a way out too. Customers get no further UPDATE.

| considered on paper | why not |
| --- | --- |
| a community | routers in between would still choose the nearer border, and send the packets back |
| follow any preference above 0 | e0211dd8, other makes and export rules give one without having a way out |
| set the preference by an export rule, as for [1330](1330-reflectors-default-loops.md) | every iBGP neighbor would get rules that read the prefix, and they would change during a failover |

**Also tried,** once each and with real packets, on three routers in a line: BIRD in the middle, a rolling upgrade from e0211dd8, `announce`, a conditional default, a drained provider and a reload.

**Left, by reading:** A rule that changes the preference on iBGP turns this off. A reflector that originates a default too hides the one border's from the other.

**Test:** `test_two_borders_that_originate_a_default_back_each_other_up` in `tests/system/kernel/test_own_routes_discard_no_traffic.py`, which fails without the fix.
