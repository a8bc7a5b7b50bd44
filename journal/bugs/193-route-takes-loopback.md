# A learned route took the host's loopback addresses

**Found by.** A model testing the kernel's table.

**How it showed.** 127.0.0.0/24 was installed, and a session with 127.0.0.2 fell. Multicast prefixes were installed too.

**Cause.** Only link-local prefixes were refused, and a longer route beats the local table's in their common trie.

**Fix.** Loopback and multicast prefixes are refused too.

**Test.** `tests/system/kernel/test_route_takes_loopback.py`.

**Cost.** With `[fib]`, such routes are no longer passed on.
