# `plan` overlooks that an aggregate would go with its last part (1341)

**Now admitted in the plan,** but not foretold.

**Found by:** reading where a plan judges conditions.

**How it shows:** A candidate file removes the only customer inside an aggregate, or the last provider behind a `"while-provider"` default. `plan` counts that neighbor's routes as lost, and says nothing of ours.

**Cause:** Conditions are judged on the routes that are accepted now, before the forecast's walk. Only `plan --lose` leaves a neighbor out.

**Change:** If a router has such conditions and other routes would be accepted, the plan ends with "Not known: whether conditional routes come or go".
An exact answer needs a walk of its own first, since hiding changes what every other route's recipients get. That was not built.

**Tests:** two in `test_aggregates.py`.
