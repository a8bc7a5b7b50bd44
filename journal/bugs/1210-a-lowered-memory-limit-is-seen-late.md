# A lowered memory limit was seen up to 10 s late

**Symptom.** To save work at rest, a daemon far below its limit read its control group's files only every 10 s, or after it had grown. Growth was looked at once a second. So a limit that had been lowered 9 s before was unknown for the first second of a full table, in which a daemon can take over 100 MiB. Linux would then kill it. This was found by reading, and no real group was tried.

**Fix.** The saving is taken out, and the limits are read in each second again. It was worth at most 2.4% of a machine with 200 daemons, and was never measured alone.

**Test.** `test_an_idle_daemon_knows_of_a_lower_limit_after_a_second`.
