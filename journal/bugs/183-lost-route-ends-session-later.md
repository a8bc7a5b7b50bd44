# A route to the neighbor that was missing for 9 s ended the session a minute later

**Found by:** a model testing sessions, links and BFD.

**How it showed:** With a hold time of 90 s and over 64 KiB of UPDATEs due, nothing was sent after the heal.

**Cause, fix and cost:** Those of [181](181-window-probe-two-minutes-off.md).

**Test:** `tests/system/sessions/test_lost_route_ends_session_later.py`.
