# After many flaps, the log's last word on a session that stayed up was "down"

**Found by:** a reading of the fix of 125; repeated with a scripted speaker.

**Cause:** A start that found the neighbor's budget of lines empty was never logged.

**Fix:** It is logged once the budget allows, if the session is still up.

**Test:** `test_the_last_word_on_a_session_that_stays_up_is_established` in `tests/system/stress/test_flapping_neighbor_floods_log.py`.

**Cost:** That line comes up to 10 s late.
