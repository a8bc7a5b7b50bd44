# The lab failed a correct mesh when a router was paused through a check

**Found by.** A model testing routing under faults.

**How it showed.** A router's neighbor restarted, and the router was then paused until after the next check. The check after that reported a session reset without cause.

**Cause.** A check uses up the excuses for the resets before it, but a paused router cannot be asked for its count. It reported that reset one check later.

**Fix.** The excuses are kept for the paused end alone, until it is next asked. Keeping them for the session would have excused a further reset at the other end.

**Test.** `test_lab_remembers_a_restart_while_the_other_end_is_paused` in `tests/system/operations/test_lab_verdicts.py`.

**Cost.** None measured.
