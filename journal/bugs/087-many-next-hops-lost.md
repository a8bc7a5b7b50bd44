# Losing 200 next hops beside a full table blocked every kernel write for 20 s

**Found by.** A model testing the kernel's table.

**How it showed.** A route server's last dead route left the kernel after 20 s, and a stop took 23 s.

**Cause.** Linux walks its whole IPv4 table for each nexthop object that is removed while a route uses it, and each next hop had
one.

**Fix.** There were four ways to such walks. A lost object with less than a 32nd of the table now stays until its routes have been
removed by name, and so does the last member of such groups. The sweep removes the large objects, then the other routes by name,
then the small objects. With a lost carrier Linux removes the objects itself, so on a link where that would walk over 16 million
routes, small next hops without a backup on another link get routes that name their gateway. And after lost notifications, an
object is replaced only if the kernel's differs. A fifth way was a distant next hop that moves, while
`nexthop_compat_mode` is on: replacing its objects takes a walk for each group in use. Now an object whose routes are not worth those walks keeps the old gateway, and its
routes are written to a new one. The objects of a next hop with latches are still replaced, since that moves its packets at once.

**Test.** `tests/system/kernel/test_many_next_hops_lost.py`, which has gained a lost carrier, and `test_lost_notifications.py`.
`NextHopsWithFewRoutesAreLostWithoutAWalk`, `NextHopsWithFewRoutesMoveWithoutAWalk` and `ACrowdedLinksCarrierTakesFewWalks` count the walks in `tests/unit/fib`.

**Cost.** On a crowded link, the routes of a small next hop have no backup on that same link in the kernel, and move by a write
each. With 900,000 routes the script's loss took under 0.1 s and its stop 4.3 s, in one run on a busy machine.

**Failed attempts.** At first IPv6 routes that name their gateway stayed lost after `disable_ipv6`, as a model testing the fix found.
They are now written again when their link loses its last address of a family, and after a flood of removals without an object
(`tests/system/kernel/test_inline_ipv6_routes_not_restored.py`).
