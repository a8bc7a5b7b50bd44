# A swap by a rule on another border's routes trips an iBGP neighbor's limit (open)

**Found by:** a model testing the fix of bug 854. It fails at f3767149 too.

**How it shows:** The neighbor holds 3,000 prefixes before and after a reload, and allows 3,300. It is sent 6,000, and ends the session.

**Cause:** By reading, the route that stays is itself unchanged, so `Exporter::follow` returns before it notes the stay.

**Still open.** No fix was tried.

**Test:** `tests/system/operations/test_raised_ibgp_route_trips_a_limit.py`, which is marked.
