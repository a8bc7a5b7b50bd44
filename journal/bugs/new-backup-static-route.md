# Another router's backup static route took a customer off the Internet

**Found by:** a model setting Kestrel up beside BIRD, as an operator would.

**How it showed:** A BIRD in our AS had a backup static route to a customer, at LOCAL_PREF 50. Kestrel made that 450, and preferred it to the customer's live route at 300.
The static route had no tag, so the customer's prefix was withdrawn from the provider. A last-resort default route at 10 likewise beat the provider's, and `set_preference` could not lower it.

**Cause:** Two rules disagreed on what our own route is. Import added 400 to every empty path, while export let out only the tagged ones.

**Fix:** One test serves both: the route has the tag, or [`ours`](../ours.md) matches it. So Kestrel lifts only a route that it takes for our own, and any other keeps the preference that its sender gave it.

**Not chosen:** Lifting nothing. A Kestrel sends its own prefixes at 400, but BIRD and FRR send theirs at 100, so a customer that announced our prefix would win it.
Lifting only a preference of 100 or more would guess the operator's intent, and a static route at the default of 100 would still withdraw the customer.

**Cost:** An untagged static route or blackhole at 100 now loses to a peer's or a customer's route for the very same prefix.

**Also mended:** `explain` said that a route at preference 1000 "lost on preference" to one that the router originates, which wins at any preference. It also said that traffic followed a BGP route where a kernel route
of the host came first. Without `[fib]` it still speaks only of BGP's table.

**Tests:** `tests/system/test_joining_an_as.py` and `tests/system/operations/test_explain_sees_the_host.py`.
