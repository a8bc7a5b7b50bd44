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

**Such a host route** is now removed, or corrected, if its neighbor has not connected within the 4 s that an ordinary start allows. No invariant would do, since nothing but the failing session shows that its gateway is dead.
Removing it at once would cut the traffic to every loopback that a host with a management default learns by BGP.
