# After eight unanswered window probes, the next came two minutes later

**Found by:** a model testing sessions, links and BFD.

**How it showed:** After a cut of 12 s behind a closed window, the healed link got no output for 41 s. After our own route to the
neighbor had been missing for 9 s during a flood, a session with a hold time of 90 s ended a minute later.

**Cause:** Linux gives up after 15 unanswered probes, and counts sends that our own host refuses among them. So at 8 the limit on
back-off was lifted to 120 s, and the very next probe used it all.

**Fix:** The limit rises only to a sixth of the hold time, which lets the remaining probes outlast it. Meanwhile the keepalive thread
sends [its own](117-cut-behind-closed-window.md) each second.

**Test:** `test_link_stays_suspect_after_closed_window.py` and `test_lost_route_ends_session_later.py` in `tests/system/sessions`.

**Cost:** Without `CAP_NET_ADMIN`, such a link returns up to a sixth of the hold time late.
