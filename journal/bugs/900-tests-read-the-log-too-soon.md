# Tests read the log before the daemon had written it

**Found by:** CI on 350067ea, in `test_a_clients_emptied_file_costs_only_that_client`. The same commit had passed a full run on another machine.

**How it showed:** Two reloads had answered with a warning, which the log file did not yet have.

**Cause:** The daemon queues that line before it answers, but a thread writes the file. Once a write has taken 50 ms, the daemon no longer waits for that thread, so that a slow disk holds up no routing.
That is as designed. About 60 assertions read the file at once, and any of them could fail beside a busy disk. Those that demand a line's absence could pass wrongly.
CI's output does not show that its disk was slow; nothing else in the code can leave that line out.

**Fix:** The harness's `log()` waits until the log's thread sleeps, which it does only with nothing queued. No assertion changed. Waiting for each line in turn would have left the absences as weak as they were.

**Test:** `test_the_log_has_every_line_although_its_disk_is_slow` holds the thread for a second. It failed before the fix, with the same symptom.

**Cost:** None in the daemon.

## The rest of its kind

The tests' folders were put on a disk that froze at intervals, and log lines were delayed in a patched daemon.

| disturbance | tests | failures |
| --- | --- | --- |
| frozen for 1 s in every 3, before the fix | 415 quick ones, from files that read the log | one, in a test with such an assertion |
| frozen for 0.5 s in every 3 | all 3,150 ordinary ones | none |
| frozen for 1 s in every 3, under the sanitizers | all 2,860 | five, all with an upgrade. Four were refused, as "the log's disk is not taking writes"; the fifth waited in vain for its upgrade's line |
| each line logged 150 ms late | 164 that look for a line | none at a line. Four tests with 600 or 1,000 neighbors, each of which logs a line, ran out of time |

That refusal is the daemon's intended answer to a disk that stalls for a second. So the system tests now keep their files on a tmpfs of their own, where other tests cannot stall them.
The tests of slow and frozen disks force those with FUSE or a stopped thread, as before. The lab's and the history check's files are still on the real disk.
