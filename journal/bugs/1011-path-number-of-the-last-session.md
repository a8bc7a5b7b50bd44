# A question used a path number of the neighbor's last session

**Found by:** a model reading a record of real sessions against the specification of catalogs.

**How it showed:** After a neighbor's graceful restart, Kestrel asked about a stale backup by the number that it had had. A Kestrel ignores an unbound number, so the backup waited 1.5 s. If the number had been bound again, the answer was about another path.

**Cause:** Each stored offer keeps the number under which it was last announced, and stale offers outlive their session.

**Fix:** A session's end clears its offers' numbers. A route without one is [asked about by a prefix](../asking-about-loose-routes.md), or else waits for the short timer.
The same fault had a second form. A route that came in an UPDATE and was passed on by name was asked about as path 0, which it had never been called. It now has no number either.

**Test:** `tests/system/restarts/test_question_about_the_last_sessions_path.py`.

**Cost:** One pass over the neighbor's offers when a session with catalogs ends. It was not measured.
