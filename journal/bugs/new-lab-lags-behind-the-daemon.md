# The lab failed right meshes after three changes to the daemon

**Found by:** running `scenarios/bad-links` with `--bird 0.4`, and a generated mesh with `--from-provider --forwarding`. Both passed with e0211dd8's daemon. `test_a_member_may_originate_a_default_route` failed too.

**How it showed:** The first run reported a wrong best path after every check. The second reported 51 wrong kernel routes, all for own prefixes.

**Cause:** The lab's BIRDs mark customers' routes with `OUR_ASN:1:1`, which a Kestrel now believes only from another Kestrel or under `ours`. So a member that mixed both makes kept some of those routes from its peers and providers.
And an own prefix inside a customer's route no longer gets an `unreachable` route (bug 1002), but the lab still required one.
Lastly, an own default route now goes to no provider or peer, and stays out of the kernel (bug 1003), while the oracle sent it everywhere.

**Fix:** The lab gives `ours` to each iBGP neighbor that runs BIRD, as an operator must. Its check of kernels accepts either state for an own prefix whose nearest wider route leads to a customer.
Requiring the route's absence would be stricter, but the lab also runs older daemons, and the right state at a member's other routers depends on their links. Every other own prefix is judged as before.
The oracle and the lab's BIRDs now send an own default route to customers only, so a scenario with one fails with an older daemon.

**Still open:** With `--forwarding`, a member that originates a default route and also learns one forwards by the learned one, which the lab takes for a wrong kernel route.

**Tests:** `test_a_muted_link_among_birds_that_forward_with_delay`, and tests/lab/test_own_prefixes.py.
