# A route of the last run locked out a multihop neighbor

**Found by.** A model testing the real daemon as a user.

**How it showed.** The host's gateway changed during a graceful restart. Our old route still sent a multihop neighbor's
address to the dead one, so the session stayed down for 30 s.

**Cause.** Exemptions were made only for routes in the table, and an inherited route is not in it.

**Fix.** An inherited route that no neighbor has confirmed never carries a distant neighbor's address. The address is
exempted, and follows the host's route as after a cold start, until the route is confirmed, corrected or removed.

**Test.** `tests/system/restarts/test_leftover_route_locks_out_a_neighbor.py`.

**Cost.** For that time, forwarded packets for that one address follow the host's route too. An inherited host route for
the neighbor's own address cannot be overridden in this way.

**Such a host route** is now removed once nobody could confirm it: no adjacent neighbor or range is awaited, and no route of the host has its gateway. Its neighbor first gets the 4 s of an ordinary start, since it may name a next hop on our link.
A first attempt went by those 4 s alone. A model testing it lost the traffic to a loopback whose source called after 7 s (`test_graceful_restart_drops_a_loopback.py`).

**While an adjacent neighbor or a range is awaited,** the route goes as soon as Linux reports that its gateway has failed to answer ARP or NDP. Our own calls make Linux ask, and such a route carries nothing, so no guess is needed.
A gateway that still answers, but no longer forwards, keeps the session down until that wait is over. It cannot be told from the gateway of the loopback above.

**An attempt at that rest** removed the route after the 4 s, whoever else was awaited ([the patch](../experiments/guesses-about-the-host.patch)). The marked test passed, and `test_graceful_restart_drops_a_loopback` failed: the loopback's packets went to the default gateway.
Sending only our own BGP packets by the host's route would serve both, as [the callers' table](197-route-locks-out-a-range.md) does. That needs a second kind of rule for our own calls, and was not built.
