# A planned stop left our other routers without a route

**Found by:** a model trying to break a fix of [158](158-drain-of-a-customer.md). No release had it.

**How it showed:** After SIGTERM to the router with a customer's route, a third router's kernel had no route for 0.11 s, and its customer got a withdrawal, though a second router had a peer's route all along.

**Cause:** The stopping router asked the others to let its customers' routes linger. So the second router offered its backup only after the session had closed.

**Fix:** fa513e9: a stop no longer asks for that.

**Test:** `tests/system/operations/test_stop_withdraws_before_the_backup.py`.

**Cost:** That part of 158 is open again.
