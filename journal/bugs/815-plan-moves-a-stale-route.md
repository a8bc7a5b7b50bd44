# `plan` moved a stale route that the reload kept (open)

**Found by:** a model testing the connectors.

**How it showed:** `plan` said that a restarting neighbor's route would move to an iBGP neighbor with `send_backup`, but the reload left it in use.

**Cause:** A stale route does not yield to a spare that it would otherwise beat. `keep_stale_routes` applies that after the ranking, and the forecast only ranks.

**Attempt:** [The patch](../experiments/plan-keeps-a-stale-route.patch) gives the forecast the same exception, and passed the test and its control once. It is not applied, since no other test was run with it and nobody has tried to break it. It also states that rule a second time.

**Test:** `tests/system/operations/test_plan_moves_a_stale_route.py`, which is marked.
