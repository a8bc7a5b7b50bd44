# After a cut of 2 s, the hold timer expired under 5 s after a keepalive

**Found by:** a model that looked for the cause of the untraced expiries in `leads.md`.

**How it showed:** With a hold time of 9 s, sessions ended 2.7 and 4.9 s after a keepalive had arrived.

**Cause:** The first fix of [bug 10](010-cut-heals-during-pause.md) denied the first message after a cut its hold time, since a daemon that had
stopped might have written it. RFC 4271 §8.2.2 restarts the timer at every KEEPALIVE and UPDATE.

**Fix:** That exception is deleted. `LifeWatch` already took such a neighbor's routes out of use at the same moment, and a wrong verdict there is
undone by the next message, without a reset.

**Test:** `tests/system/sessions/test_late_keepalive_after_a_short_cut.py`. Bug 10's system tests are unchanged, and its two unit tests moved to `LifeWatch`.
