# An upgrade was rolled back for waiting on Linux's routing lock

**Found by:** a run of the tests, in which one upgrade of 2,648 failed with "it took too long to load the state".

**How it showed:** The test holds the new program's first netlink request for 4 s, and gets the same message. It does not take the real lock, which all namespaces share.

**Cause:** The new program lists the host's links within its deadline. Going back cannot help, since the old program must list them too, and an exec waits for any thread that is inside the kernel.

**Fix:** Time spent waiting in a netlink call does not count against the deadline. A call counts as a wait if it takes over 0.1 s, so that a long listing does not delay the rollback of a program that hangs. At most 15 s are added, in case a faulty program lists for ever.

**Why thresholds:** The deadline itself is a timer, since a program that hangs and one that is slow look the same until one of them finishes. The same holds for one that waits for the lock and one that lists for ever, so no invariant can replace the 15 s.
The 0.1 s is a choice, and no necessity. Linux does not say what a call waited for, but the call's time less its processor time would measure a wait without a threshold. That would also count waits for a processor, and it was not built.

**Test:** `tests/system/restarts/test_routing_lock_fails_an_upgrade.py`.

**Cost:** Two readings of the clock for each netlink call, which was not measured. Routing still pauses for as long as the lock is held. Only carrying the host's state would avoid that, and it was not built.
