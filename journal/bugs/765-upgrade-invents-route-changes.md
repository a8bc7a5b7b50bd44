# An upgrade entered every route in the history as announced

**Found by:** a model testing the connectors.

**How it showed:** After an upgrade, `history` had an announcement that never happened for each route, and every age began at 0 s.

**Cause:** The history observed the table while the state was loaded.

**Fix:** It is cleared after the loading, and its horizon is set to that moment. So a route is known only to be unchanged since the upgrade.

**Test:** `tests/system/restarts/test_upgrade_invents_route_changes.py`.

**Cost:** None is known.
