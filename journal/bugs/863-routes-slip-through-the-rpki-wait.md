# Routes that were never announced pass the wait for RPKI records (open)

**Found by:** a model testing the clients and connectors. c543695c has it too.

**How it shows:** A reload turns ASPA on, and a customer then leaks a provider's route before the cache has answered. Or, after a start, a reload moves a rule from export to import. Either route is announced until the records come, for at most 30 s.

**Cause:** A route counts as in use if any accepted route had its prefix and origin, and each direction of a session looks only at its own earlier rules.

**What was tried:** We listed routes by their whole AS path too. The leak then waited. But a working route whose path changed during the wait was withdrawn until the records came, and the list doubled in size.
That trades a route which the old rules passed anyway for a loss of traffic, so it was not kept. It did not help the moved rule, for which import would have to ask every neighbor's earlier export rules. That was not built.

**Test:** `tests/system/operations/test_routes_slip_through_the_rpki_wait.py` has both cases marked, and the one that the attempt broke.
