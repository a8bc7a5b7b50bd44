# Near a memory limit, a reload that set `send_backup` closed sessions

**Found by.** A model testing the operator's tools.

**How it showed.** With 300,000 routes and 10 MiB of room, `plan` named no session, the reload succeeded, and internal neighbors got Cease 6/8. With 2 MiB the daemon died.

**Cause.** Each such session gets a record of the routes that it holds, at 8 bytes a prefix. The reload asked for room only for own prefixes and import rules. And the record was filled even after the budget had refused it.

**Fix.** The same check counts those records, as if each session were to hold every prefix. `--force` still applies the file, and a record then stops growing when it is refused.

**Test.** `tests/system/stress/test_send_backup_reload_closes_sessions.py`, which failed before.

**Cost.** A neighbor whose export rules pass few routes is overestimated, as the marked `test_a_reload_that_fits_is_accepted` shows. An exact figure would need every route to meet the new rules first.

**The same kind.** Export rules that let more routes out to a neighbor with ADD-PATH also make its record grow. That is the neighbor's own debt, as when the table grows, and a reload does not ask for it.
