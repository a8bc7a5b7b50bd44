# `plan` and the metrics overlook FlowSpec rules (1340)

**Fixed,** before any release had it.

**Found by:** comparing FlowSpec with its conditions for being done.

**How it shows:** A new import rule rejects the route that makes a customer's FlowSpec rules valid. `plan` lists the route, but not that the attack would pass again. `plan --lose` is silent too, and no metric counts rules.

**Cause:** The forecast knew only routes.

**Fix:** `FilterForecast` notes the routes around each destination, before and after, while the forecast walks the table. It then judges each rule with the router's own import and ranking.
The live validator could not be used, since it reads the real table. The metrics count rules by family and by neighbor.

**Tests:** `test_filters_in_plans_and_metrics.py` compares plans with real reloads and a real loss.
`test_rules_beyond_the_limit_wait` required `plan` to say that it did not know, and now requires the counts.
