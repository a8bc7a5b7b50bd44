# A reflector's own default route looped with a client on the way to the exit

**Found by:** a model testing the fix of [1003](1003-own-default-route.md), which caused it. e0211dd8 discarded these packets.

**Cause:** The reflector forwarded by a border's default route, but announced only its own. A client between the two followed that one, back to the reflector.

**Fix:** A client that the host reaches by the same gateway as the exit gets our default route with the exit's next hop. That is done by a first export rule, so every kind of output and `plan` follow it.
The route's other attributes stay, and so does everything that customers get.

| considered on paper | why not |
| --- | --- |
| the own default yields to a learned one at a reflector, or all clients get the exit's next hop | a client that has a route only to the reflector, such as a server below it, would lose its default. The test has such a server |
| the reflector follows only next hops on its own links | it would discard in networks that work |

**Also tried,** once each and with real packets: BIRD as the client on the way, clients that run e0211dd8, an upgrade of the reflector from e0211dd8, ADD-PATH, export rules, `announce`, a client that calls late, and a reload. No packet was lost afterwards, and `plan` saw no change in an unchanged file.

**Left, by reading:** An export rule with `set_next_hop = "self"` overrides the fix, as it would for a reflected route. So do export rules that already use every prefix list allowed.
A client is not recognized if the IGP names it by a link-local address while its session uses the link's global one, or if the host reaches it and the exit by different paths of an ECMP route.

**Test:** `tests/system/kernel/test_reflectors_default_makes_no_loop.py`, which fails without the fix.
