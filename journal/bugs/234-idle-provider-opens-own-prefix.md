# An own prefix circled while a multihop provider's session was down

**Found by.** A model testing the fixes of the kernel's table. The fix of [228](228-shut-link-takes-other-routes.md) caused it.

**How it showed.** Our /48 lay in the static /32 by which we reach a provider. Without that session its `unreachable` route was removed, and unused space went round through both providers.

**Cause.** The gateway to a distant provider was an exit only during the session. But the provider also learns our prefixes from others.

**Fix.** It stays an exit unless something shows that the way is not meant for that neighbor: the neighbor is in a subnet of ours without carrier, or had a longer way by another gateway. Before
its first session, a gateway that is an internal neighbor or a customer shows that too. [331](331-new-peer-closes-own-prefix.md) adds two signs.

**Test.** `tests/system/kernel/test_idle_provider_opens_own_prefix.py`.

**Cost.** One case cannot be told from this one. The daemon starts while the host has no trace of a provider's link, the provider's address is in our own block, and the block's gateway is no neighbor.
An own prefix inside the block is then `unreachable` until the link comes, as it always was in the release.

**Since then.** No guess can tell those cases apart, so `discard_unused` in `[fib]` says what is wanted, and the log says when a guess was made (`tests/system/kernel/test_discard_unused.py`).
The guess remains as the default. Always discarding would close the used space of routers that it serves today, and never discarding would let unused space circle wherever the host has a default.
