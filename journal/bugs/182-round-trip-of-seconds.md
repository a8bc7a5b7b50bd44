# No session came up over a round trip of more than 2 s

**Found by:** a reading of the code, and a model testing sessions; repeated on two daemons with a round trip of 2.3 s.

**How it showed:** `connect: no answer`, for ever.

**Cause:** Each dial replaced the last one after 1.5 to 2 s.

**Fix:** Every seventh unanswered dial gets 3 s more. Linux repeats the SYN meanwhile, so a healed path is found as soon as before.

**Test:** `tests/system/sessions/test_round_trip_of_seconds.py`.

**Cost:** None. A round trip of over 5 s, which is over half the default hold time, still never connects.
