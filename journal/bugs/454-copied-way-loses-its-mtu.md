# A copy of the host's route lost its MTU

**Found by:** a model testing real daemons.

**How it showed:** A distant neighbor got a session but no table, once a route of ours covered it.

**Cause:** The copy had only the gateway and the source.

**Fix:** It has the route's metrics too, as Linux gave them.

**Cost:** One more vector for each route of the host that Kestrel keeps.

**Test:** `tests/system/kernel/test_copied_way_loses_its_mtu.py`.

**Again, without a copy.** A learned route by the host's own gateway was thought harmless, so no copy was written, and the MTU was lost. Now a way that has metrics or a source is always copied.
A learned route for just that address, by that gateway, is left out and still announced.
A model testing that found that a wider learned route then took the address from the host's default. So the copy is written in its place (`test_host_route_yields_to_a_wider_one.py`).
