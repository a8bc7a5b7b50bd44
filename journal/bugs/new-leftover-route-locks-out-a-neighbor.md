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
So the delay is **still open** while an adjacent neighbor or a range is awaited, and has a marked test.
