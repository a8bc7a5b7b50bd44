# Draining a customer lost packets at our provider

**Found by:** a model testing the operator's tools.

**How it showed:** 33 to 67 of 10,000 packets had no route at a BIRD provider that honors RFC 8326.

**Cause:** The drain lowers the customer's routes at once. A peer's route displaces them, which may not go to a provider, so the
provider gets a bare withdrawal and never sees the tag.

**Fix:** The drain has a step before the last, in which the route has preference 0 but *lingers* (`core/decision/lingering.hpp`): while
it is installed, it yields only to a route that may go to everyone too. So a second link takes over at once, whatever its preference, and
no tag is seen outside. Otherwise providers get the tag, and the withdrawal a wait later. Internal neighbors get LOCAL_PREF 1 in that
step, on which a Kestrel does the same, until any of our routers offers another route. Other makes and older Kestrels move at once, as before.

The wait for internal neighbors under `[fib]` did have the fault of the failed attempt: a provider on another router lost the prefix for
5 s beside a second link. It is now a step of the same kind, in which only internal neighbors see the tag.

**Test:** `test_drain_of_a_customer_loses_packets.py` and `test_drain_steps.py`, in `tests/system/operations`.

**Cost:** Draining a customer takes one more wait, 5 s by default. In that time `plan` counts the lingering routes as moving.

**Failed attempts:** The customer's routes kept their preference during a first wait, and went out tagged. That passed the test,
and was undone: a model that tried to break it drained one of a customer's two links, and the provider, which now saw the tag,
took a peer's route and withdrew the prefix upstream for the whole 5 s. `test_drain_of_one_link_cuts_off_customer.py` guards that.

Two designs were dropped on paper. A preference between a peer's and a customer's has the same fault with a second link of low preference.
A rule that does not ask what is installed oscillates, if one router has that second link and another a peer's route that beats it.

**Between two reflectors**, as a model trying to break the fix found, each moved to the other's copy, which was still untagged, and so withdrew its own. The lingering route was then not the installed one, and
the peer's won. Now a lingering route does not yield to a copy from the same router of ours. Only an installed route lingers, as before.

**Still open:** A second link that loses to a peer's route on another router still leads to a withdrawal without a tag.
After a stop, a tag that the customer sends, or the drain of an internal neighbor, the provider does get the tag, but the withdrawal follows within a second.
Each costs packets for as long as a withdrawal travels, and each has a marked test in `test_drain_steps.py`.

For the customer's tag no code was tried. The route would have to linger on a timer of its own, as [157](157-drain-circles.md) says.
For a stop, asking the others to let its customers' routes linger was tried and undone: their traffic then stayed
on the stopping router until its sessions closed, which `test_planned_stop.py` forbids. A stop would need two steps within its 10 s, and that was not tried.
