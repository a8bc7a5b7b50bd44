# One provider's churn starves another's new routes

**Found by:** sending 5,000 new routes to a router with 300 customers, while another provider replaced its own routes without pause.

**How it showed:** They arrived after 4.8 s, where the router without [the wait of new routes](../writer-threads.md) took 0.5 s. In counted turns, 4,000 routes took up to 428.

**Cause:** Heavy input leaves new routes one turn in eight, and a backlog of replacements leaves them one round in four. The two waits multiplied.
And if a turn's replacements just filled its round, they counted as no backlog, but used up the one round that was open to new routes.

**Fix:** Rounds in which new routes are put off count towards their one round in four, and the next open round begins with them.

**Test:** `EndlessChurn.LeavesNewRoutesOneTurnInEight`.
