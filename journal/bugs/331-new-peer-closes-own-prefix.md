# A reload that added a peer before its link made an own prefix a black hole

**Found by.** A model trying to break the fixes of the kernel's table. The fix of [234](234-idle-provider-opens-own-prefix.md) caused it.

**How it showed.** Our /48 lay in a static /32 towards the core. A reload added a peer with an address in the /32, and the /48 became `unreachable`.

**Cause.** The /32 was taken for the way to the peer, and so the core for an exit. The core was a neighbor only by its IPv4 address.

**Fix.** A distant provider or peer that a reload adds beside other neighbors makes no exit until it has had a session. At a start, a gateway on an internal neighbor's link
may be that neighbor if it is link-local or of the other family.

**Test.** `tests/system/kernel/test_new_peer_closes_own_prefix.py`.

**Cost.** If such a gateway does lead to the provider, the unused space of an own prefix inside that route can circle until their first session. That has no test. It is the smaller harm,
since the black hole took the used space too. The cost of 234 remains.

`discard_unused = true` rules that circle out; see [234](234-idle-provider-opens-own-prefix.md).
