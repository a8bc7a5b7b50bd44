# A cache with timers of 0 lost all its records after 2 s

**Found by:** a model that replayed a report from another daemon's tracker.

**How it showed:** We asked such a cache every second, and one late answer made every route not-found.

**Cause:** An expiry of 0 was raised to 2 s, and a refresh time of 0 to 1 s.

**Fix:** Each timer of 0 takes the default of RFC 8210 §6. Other expiry times under 600 s are still honored, since a cache must have been set to them on purpose.

**Test:** `TimersOfZeroMeanTheDefaults` in `tests/unit/rpki/rtr_client_test.cpp`, which fails without the fix.
