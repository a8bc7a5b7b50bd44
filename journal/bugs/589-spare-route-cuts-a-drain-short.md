# A backup cut a customer's drain short (mended in part)

**Found by:** a model testing the core.

**How it showed:** With `send_backup` between two other routers, `drain --wait 8` withdrew the customer's routes from the providers after 0.7 s.

**Cause:** A router stops preferring a drained route once another iBGP neighbor offers one of its own, since that neighbor has moved. A backup is on offer all the time.

**Fix:** The own route of a Kestrel with which we exchange backups is no sign of a move, since that router waits as we do.

**Test:** `tests/system/add_path/test_spare_route_cuts_a_drain_short.py`.

**Cost:** None.

**At a reflector:** It does not know that its clients send backups, so a backup with a shorter path still ended the wait (`test_a_spare_with_the_shorter_path`).
But it need not know. A Kestrel client leaves the drained route for a peer's or a provider's only after its reflector has, so such a route of its own is never the first sign of a move.

**Still open:** Backups of other makes still end the wait. Such a router sends the same UPDATE when it really moves, and missing that would make packets loop. `test_a_spare_of_another_make` is marked.
