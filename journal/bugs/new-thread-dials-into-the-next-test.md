# A thread of one test dialled the next test's daemon

**Found by:** one failure of `test_late_keepalive[one_late]`. The test's connection had ended, though the daemon's session was up. It passed 96 shortened repeats.

**Cause:** The log showed a session 41 ms after the start, but the test sends its first KEEPALIVE only after 0.5 s. So a second caller had replaced it.
A host of the harness kept its namespace's descriptor number after closing it, and the next test's host got the same number and address.
A thread that was still dialling thus became the next test's neighbor. Staging that gave the same failure and the same log.
The thread was probably one of `test_many_tables_outrun_the_guard`, which was in that run and does not wait for its threads.

**Wrong guesses:** a negative timeout for `poll`, and a descriptor that was closed twice.

**Fix:** A closed namespace forgets its descriptor, so entering it fails.

**Test:** `tests/system/test_harness.py`.
