# A lone new route passed a client's withdrawals (1230)

**Fixed,** before any release had it.

**Found by:** a model that ran the same random swaps through two route servers, one from before [the shared writer](../one-output-path.md), and compared the most that each client held.

**How it shows:** A member bars 4,000 routes by a community, and then announces as many others. Its last UPDATE, of 500 prefixes, reached the clients before any withdrawal, which could trip their limits.

**Cause:** A client's replacement proves to be a withdrawal only when it is sent, and a lone change is written earlier. Clients' withdrawals used to go into their own buffers, which precede the shared round. The shared writer put them at the round's end.

**Fix:** They go into the clients' own buffers again, but only if the round already has an announcement. So the withdrawals of a lost member are still shared.

**Left:** As before, a lone new route can pass withdrawals of this kind that do not fit in its round.

**Test:** `SwapAtAServer.ByACommunityAndThenAFewNewPrefixes` in `tests/unit/router/swap_test.cpp`.
