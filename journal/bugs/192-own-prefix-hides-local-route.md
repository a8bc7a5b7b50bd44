# An anycast server discarded the prefix that it answers for

**Found by.** A model testing the kernel's table.

**How it showed.** With a `local` route for a /23 and an own /24 in it, every packet got "No route to host".

**Cause.** Without rules, Linux keeps the IPv4 local and main tables in one trie, so the longer `unreachable` route won.

**Fix.** A wider `local` route keeps it out, as in [190](190-own-prefix-hides-wider-route.md).

**Test.** `tests/system/kernel/test_own_prefix_hides_local_route.py`.

**Cost.** None.
