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

## The drain of an iBGP session (mended)

**How it showed:** The provider got the tag, but the withdrawal followed within a second.

**Cause:** The drain sent LOCAL_PREF 0 at once, so nothing lingered.

**Fix:** It now has two steps, of which the first asks the neighbor to let the routes linger. Since only one session goes, another reflector's copy of the route is good and must take over at once.
LOCAL_PREF 2 in place of 1 says so. Older Kestrels and other makes move at once on either.

**Test:** `test_the_provider_has_a_second_to_act_on_the_tag` in `test_drain_steps.py`, which was marked. `test_drain_of_an_ibgp_session.py` guards the redundant reflectors.

**Cost:** Such a drain takes two waits.

## A stop (a failed attempt)

A stop got the same two steps, and spent on the first the 3 s that it allows for sending. That passed its test 20 times, and was undone.
A model testing it found that the second step, which alone moves the traffic, then had only 2 s. With 15,000 customers' routes at 4 Mbit/s, the other border still used about 4,000 at the close, against none before (`test_stop_moves_customers_routes.py`).
Giving each step its own 3 s would let a stop take 13 s, where the manual promises 10. The case is marked again.

## Also open

Each case costs packets for as long as a withdrawal travels, and has a marked test in `test_drain_steps.py`. No code was tried for either.

- **The customer sends the tag.** No invariant can end the lingering. A provider that has moved need not say so, and the customer does not say when it will close.
  So the route either yields at once, or stays until the session closes and loses the packets then, or needs a timer for each route, as [157](157-drain-circles.md) says.
- **A second link loses to a peer's route on another router.** The draining router gets the same messages whether or not that peer's route exists, since the other router does not offer it.
  Without it the provider must see no tag (`test_a_second_link_takes_over_at_once`), and with it it must. Only the other router could tell, and it has no way to tag a route that it is about to leave.
