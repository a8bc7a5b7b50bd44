# On a busy host, a few dead routes can still wait behind a backlog (1032)

**Open.** It is no regression, and its cause is not known.

**Found by:** a run of CI on 2df59e4f, in the sanitized `control` case of `test_few_losses_join_a_backlog_of_few_rows.py`. Other tests were running on the same cores at that moment.

**How it shows:** A source withdraws 100,000 routes, and 3 s later 400 others. A reader of 16 kB/s is usually rid of the 400 after 11 s. In that run it still held 117 at the deadline of 14 s, which breaks promise 2.

| copies at once on 32 cores | e0211dd8's daemon | 2df59e4f |
| --- | --- | --- |
| 120, all sanitized | 9 of 60 failed | 6 of 60 |
| 48, with 24 more sanitized ones starting | 0 of 16 plain | 0 of 16 plain, and 1 of 40 sanitized |

In all nine failures of the old daemon, the reader held exactly 264 routes after 11 s. So a part of the 400 seems to pass, and the rest to wait with the backlog. [Bug 749](749-few-losses-join-a-backlog-of-few-rows.md) has the rule for batches.

**Test:** That case is unchanged and unmarked, so it can fail again on a busy machine.
