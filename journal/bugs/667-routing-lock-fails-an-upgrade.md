# An upgrade was rolled back for waiting on Linux's routing lock

**Found by:** a run of the tests, in which one upgrade of 2,648 failed with "it took too long to load the state".

**How it showed:** The test holds the new program's first netlink request for 4 s, and gets the same message. It does not take the real lock, which all namespaces share.

**Cause:** The new program lists the host's links within its deadline. Going back cannot help, since the old program must list them too, and an exec waits for any thread that is inside the kernel.

**Fix:** Time spent waiting in a netlink call does not count against the deadline. A call counts as a wait if it takes over 0.1 s, so that a long listing does not delay the rollback of a program that hangs. At most 15 s are added, in case a faulty program lists for ever.

**Test:** `tests/system/restarts/test_routing_lock_fails_an_upgrade.py`.

**Cost:** Two readings of the clock for each netlink call, which was not measured. Routing still pauses for as long as the lock is held. Only carrying the host's state would avoid that, and it was not built.
