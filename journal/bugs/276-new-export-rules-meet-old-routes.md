# A reload applied new export rules to the old file's routes

**Found by.** two models testing reloads

**How it showed.** One reload changed export rules together with import rules or `originate_file`. Neighbors were briefly sent what neither file gave them:
a private own prefix, 174 of 200 hijacked routes at a route server, routes without NO_EXPORT, or withdrawals of 20,000 working routes.

**Cause.** The walk for the export rules ran beside the walks for the import rules and the own list, and overtook them

**Fix.** After a reload it waits for those, for 30 s at most. A route that they change is sent under the new export rules at once.

**Still open.** A prefix that is sent for another reason before the import walk has come to it meets the new export rules with the old verdict:
one whose best route is lost just then, one owed to a slow reader, or a table that is sent again. So does all that is left after 30 s.

**Test.** In `tests/system/operations`: `test_reload_leaks_an_own_prefix.py`, `test_moved_rule_leaks_at_a_route_server.py`, `test_moved_action_sends_wrong_routes.py` and `test_reload_renames_a_tag.py`

**Cost.** The export rules of such a reload take effect later by the time of the import walk
