# A neighbor that hung and was power-cycled was kept out for up to a hold time

**Found by:** a model testing sessions, links and BFD.

**How it showed:** With a hold time of 180 s, the session returned after 120 or 180 s.

**Cause:** The hung neighbor's kernel had taken our call and our OPEN. With nothing more to send, that connection drew no reset. It
got the whole hold time, and the neighbor's own call waited for it. With a hold time of 0, OpenConfirm had no timer at all.

**Fix:** OpenSent and OpenConfirm each last 45 s at most.

**Test:** `tests/system/sessions/test_half_open_dial_blocks_session.py`.

**Cost:** A neighbor that takes over 45 s to answer an OPEN is dialled again, whatever the hold time.
