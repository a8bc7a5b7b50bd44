# A route with LOCAL_PREF 1 and GRACEFUL_SHUTDOWN never yielded

**Found by:** a model checking a record of the core against the promises.

**How it showed:** A border's rule gave tagged routes preference 1. Our other routers then kept such a route ahead of a peer's for ever.

**Cause:** The fix of [158](158-drain-of-a-customer.md) took that pair for a request to let the route linger.

**Fix:** The request also has the large community `OUR_ASN:1:4294967295` ([at first another](300-drain-community-names-a-real-as.md)), which crosses no border.

**Test:** `tests/system/operations/test_preference_one_lingers_for_ever.py`.

**Cost:** During a drain, a router of ours that does not know that community passes it on to other networks.
