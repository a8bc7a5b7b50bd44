# Tests read the log before the daemon had written it

**Found by:** CI on 350067ea, in `test_a_clients_emptied_file_costs_only_that_client`. The same commit had passed a full run on another machine.

**How it showed:** Two reloads had answered with a warning, which the log file did not yet have.

**Cause:** The daemon queues that line before it answers, but a thread writes the file. Once a write has taken 50 ms, the daemon no longer waits for that thread, so that a slow disk holds up no routing.
That is as designed. About 60 assertions read the file at once, and any of them could fail beside a busy disk. Those that demand a line's absence could pass wrongly.
CI's output does not show that its disk was slow; nothing else in the code can leave that line out.

**Fix:** The harness's `log()` waits until the log's thread sleeps, which it does only with nothing queued. No assertion changed. Waiting for each line in turn would have left the absences as weak as they were.

**Test:** `test_the_log_has_every_line_although_its_disk_is_slow` holds the thread for a second. It failed before the fix, with the same symptom.

**Cost:** None in the daemon.
