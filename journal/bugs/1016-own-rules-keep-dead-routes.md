# Dead routes stay for 47 s when customers have rules of their own

**Found by:** a load with four full tables and 500 customers, each with its own export rule.

**How it showed:** After a provider's failure its routes stayed for 47 s, where promise 2 allows 14. With 800 customers the daemon sent nothing for 13 s, and a neighbor's hold timer expired.

**Cause:** Each customer's policy ran by itself. `Outbox::rule_on` also looked up every customer's refusals for every row, and counted no effort for it, so a turn had no bound.

**Fix:** [Customers share an encoding](../shared-encodings.md), and refusals are summed up by page. [All of that work is counted, and goes in slices](../short-turns-in-a-loss.md).

**Test:** `ManyOwnRules.CostLittleMoreThanNone` and `ManyOwnRules.MakeNoTurnLongWhenAProviderFails`, which count effort.

**What remains:** One thread still writes to all customers' sockets, so the time grows with their number.
