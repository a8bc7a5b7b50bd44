# Of two IPv4 neighbors at one address on different interfaces, one never came up

**Found by.** A model testing the set-ups that operators of other daemons have.

**How it showed.** Both were dialled over the first link.

**Cause.** `interface` was used only for link-local IPv6 addresses.

**Fix.** A neighbor that shares its address with one on another interface is dialled from a socket bound to its own. A caller goes
to the neighbor on its link, and next hops resolve on that link first.

**Test.** `tests/system/field/test_one_address_on_two_links.py`.

**Cost.** None.

Calls from the neighbor on the second link failed at first, since Linux routes the handshake of an unbound listener over the first. Our address on each
such link now has a listener that is bound to the link, and is made again with it. It shares the port by `SO_REUSEPORT`, which the main listener gets only after
its own `bind`, so a second daemon is still refused. It listens on that one address, lest a multihop session that arrives there be tied to the link (`test_both_may_call`).

At first only TCP was bound, and with `bfd = true` both sessions flapped, as a model testing the fix found. BFD now sends on the
neighbor's link, and sorts first packets by the link of arrival (`tests/system/kernel/test_bfd_of_namesakes.py`).

A session with an `interface` never moves to another link when its own is lost, since a namesake may be there.

**Broken by the second attempt:** BFD was tied to a link only while its neighbor had a namesake, so adding or removing one
replaced the other's BFD session and reset it. It is now tied whenever `interface` is given. A model trying to break the fix found
it; `test_reload_of_a_namesake_resets.py`.
