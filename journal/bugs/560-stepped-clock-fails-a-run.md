# A step of the host's clock made the lab report 1,907 resets

**Found by:** a benchmark of [four meshes side by side](../figures-of-0.4.md#eight-cores-again), and traced by a model that read its figures.

**How it showed:** In the third round, each mesh had one event that took at least 35 s too long, and thousands of withdrawals were late.
Two meshes had 1,907 and 402 resets of healthy sessions, although no keepalive was later than 7.5 s.

**Cause:** The partitions of those two scenarios cut exactly 1,907 and 402 sessions. So the lab had blamed the sessions that it had cut itself, and no others.
It excuses a reset only if the daemon's time for it lies within the fault. Both use the wall clock, and a daemon converts its times when it is asked.
If the clock is set forward between a fault and the next check, every reset seems to follow the fault's end, and every repair seems longer by the step.
One step of about 35 s explains all four meshes. That machine is gone, so the step itself is an inference.

**Fix:** The lab's time runs steadily from its start, and it takes any step out of the times that daemons give it.
BIRD's log keeps the time of writing, so a step can still misdate a reset of BIRD's that came just before it.

**Test:** `tests/lab/test_stepped_clock.py` steps the clock of its own programs. Without the fix, a step forward failed a good run, and a step back kept the lab from ending for 100 s.

**Cost:** None.

**Not explained by this:** The first round of that benchmark had 81 to 333 resets in each mesh. Its machine's processors waited 426 s for their host, and
all four meshes had a keepalive that was 14.5 to 15.1 s late. That fits a machine that stood still for longer than the hold time, which must end sessions.
The second round had 0 to 79 resets, in cold starts that took up to 134 s. [Bug 561](561-starved-handshake.md) is the likely cause, but no log was kept.
