# A customer's report withdrew a prefix that had no other way (1070)

**Found by:** a model that tested quick BFD on real daemons.

**How it showed:** A customer had a second provider, but did not announce its prefixes there. A blip of 0.3 s then lost 0.41 s of packets, against 0.28 s on 3a5d69de. A sudden queue of 0.2 s lost 0.12 s, against none.
A second provider for IPv6 only would do the same.

**Cause:** The report's flag said only that a session with another provider worked.

**Fix:** The customer sets the flag only if each prefix that the lost AS holds, or an aggregate of it, is held by another working provider. Comparing the numbers of routes would have been cheaper, but fails both for aggregates and for disjoint halves.

**Still open:** A router knows only what it sends itself. Another router of the customer's AS sets the flag if it sends any route to another provider. A released Kestrel sets it as before.

**Test:** `Witnessed.SoDoesAPrefixThatTheOtherProviderIsNotSent`, and `AnAggregateAtTheOtherProviderWillDo` for the gain.
