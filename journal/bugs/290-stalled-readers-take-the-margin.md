# Stalled BMP collectors cost sessions, and killed a limited daemon

**Found by.** A model testing the daemon under stress.

**How it showed.** Eight collectors stopped reading while 30 peers changed their paths. Peers got 6/8, and the daemon died.

**Cause.** Each reader's list of changed pages counted for nothing, unless the prefixes were withdrawn.

**Fix.** A collector or `watch` looks at the memory with each 2,048 pages that it falls behind, and is dropped if less than one and a half margins are
left.

**Test.** `tests/system/stress/test_stalled_collectors_cost_sessions.py`. It failed before. A stalled `watch` is in `test_readers_near_the_memory_limit.py`.

**Cost.** That near the limit, a reader that would have caught up is dropped too.
