# Stale routes were flushed when a session returned without a restart

**Found by:** a model testing the core.

**How it showed:** Between two Kestrels with `graceful_restart = true`, a TCP reset or a pause past the hold time withdrew all routes at the moment when the session returned.

**Cause:** The Forwarding State bit was set only after a restart. A daemon that had kept running therefore told its helper that it had stopped forwarding.

**Fix:** The bit is also set once this daemon has had a session with that neighbor (RFC 8538 §4.1). The first session after a cold start still lacks it, so routes from before a crash are flushed.

**Test:** `tests/system/restarts/test_reset_flushes_stale_routes.py`. A test in `test_own_restart.py` required the bit to be clear after a reset. It now requires it to be set, with the Restart State bit still clear.

**Cost:** None.
