# One neighbor's lost link cost unrelated routes

**Found by.** A model testing the set-ups that operators have. The fix of [74](074-blackhole-of-a-distant-neighbor.md) caused the first half.

**How it showed.** A customer's block was refused over its second link. And an own prefix that the host routes to the core was discarded.

**Cause.** The lost neighbor's address fell under a wider static route. That way was then protected, and, for a peer, its gateway taken for an exit.

**Fix.** A learned route is written beside an [exemption](222-own-prefix-takes-internal-neighbor.md). The gateway to a distant provider or peer is no exit once the neighbor has lost its own way ([234](234-idle-provider-opens-own-prefix.md)).
A neighbor in a subnet without carrier has no way to protect.

**Test.** `tests/system/kernel/test_shut_link_takes_other_routes.py`.

**Cost.** The host's routes are scanned when such a session comes or goes.
