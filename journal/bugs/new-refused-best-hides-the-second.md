# A refused best route withdrew the prefix, though another offer would have served

**Found by.** A model sorting the known bugs by their causes.

**How it showed.** A peer announced the address of a distant neighbor. The kernel's table refused that route, since it would cut the neighbor off. The prefix was then withdrawn,
though the gateway to the neighbor offered a harmless route for it.

**Cause.** The refusal came after the decision, and was kept for the prefix. But it depends on the route's next hop.

**Fix.** The kernel's table adds the prefix to a list of that session's, and has its offers judged again. Import asks the kernel's table about each route for a listed prefix, and rejects it
if it would take a neighbor. Until then the kernel and the neighbors keep the route that they had, so nothing is withdrawn. The offers are judged again when the way to the neighbor changes.
Refusals that no other route would escape, such as a clash of metrics, still withdraw the prefix.

**Test.** `tests/system/kernel/test_refused_best_hides_the_second.py`.

**Cost.** One walk of the table for such a route, and until that session ends, its routes are judged prefix by prefix. `kernel_refused` no longer counts them; they are rejected offers.

**Not tried.** Asking for every route of every session is the plain invariant. But import is quick because it judges an UPDATE's attributes once, and that would end for every router with `[fib]`.
Marking the one offer in the table would be undone by each reload, and would tie the kernel's table to the table's layout.
