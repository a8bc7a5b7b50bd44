# A backup cut a customer's drain short (mended in part)

**Found by:** a model testing the core.

**How it showed:** With `send_backup` between two other routers, `drain --wait 8` withdrew the customer's routes from the providers after 0.7 s.

**Cause:** A router stops preferring a drained route once another iBGP neighbor offers one of its own, since that neighbor has moved. A backup is on offer all the time.

**Fix:** The own route of a Kestrel with which we exchange backups is no sign of a move, since that router waits as we do.

**Test:** `tests/system/add_path/test_spare_route_cuts_a_drain_short.py`.

**Cost:** None.

**Still open:** A reflector does not know that its clients send backups, and no UPDATE says so. The case that was found passes since [587](587-one-rule-makes-backups-loop.md), but only because the client lowers its backup to 0 in time, and that backup has the longer path. One with the shorter path is marked. Backups of other makes also still end the wait, since missing a real move would make packets loop.
