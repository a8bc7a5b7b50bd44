# A reading of the checks' changes after 350067ea

A model that wrote none of these changes read them, up to and including 202748ad. It ran about a third of the new system tests up to b2c08907, without the sanitizers, and none failed.
It planted no bug, so the verdicts rest on reading. No existing test's limit, timing or seed changed, and neither did the CI scripts or the Makefile.

## Existing checks

| commit | change | verdict |
| --- | --- | --- |
| cfa38529 | The harness's `log()` waits until the log's thread sleeps | Stricter. A line that must be absent can no longer hide in the queue, and a lost line is still missing. A late line no longer fails a test, but the daemon promises no prompt one |
| cfa38529 | `test_frozen_log_file.py` reads the file directly while the thread is held | As strict. That is what `log()` did before |
| a874a50b | The system tests keep their files on a tmpfs | **Looser in one respect.** No assertion changed, but the tests no longer meet a disk that stalls by chance. That can hide a new wait for the disk on the routing thread, as [901](bugs/901-plan-freezes-on-a-stalled-disk.md) was, wherever no test forces the stall. The forced stalls and the history check's real disk remain. [900](bugs/900-tests-read-the-log-too-soon.md) lists failures under stalls that were not examined |
| 0e4f2f23 | The FUSE disk can serve a text, and then freezes every request | As strict. Without a text it still freezes only writes |
| e787565d | The history check replays a command at its nanosecond | As strict. It corrects an order and adds no slack. Four planted cases, a nanosecond to either side of a table, require two passes and two findings |
| 575eff5f | The simulator's reference gives no share to a longer reflection of the best route | As strict. The old reference required [bug 920](bugs/920-reflectors-share-traffic-with-each-other.md), and the set is still compared exactly. The reference only restates the daemon's rule, though. The simulator's check for loops follows the best route alone, so it would miss another loop among shared routes |
| 39dcde30, b0acf6d2 | The unit tests of `LifeWatch` and of BFD gain cases | Stricter. No old case changed, and two of `LifeWatch`'s new ones require that a live neighbor counts as alive |
| 39dcde30, 4d9e26b9, b0acf6d2 | Marks are removed from `test_short_segments`, the two tests of swaps, and the moves of BFD's port | Stricter. The old cases keep their values and now run under the sanitizers too. The swaps must also arrive |
| b0acf6d2 | The test of a quick restart beside BFD gains a marked case for FRR | As strict. BIRD's cases and their marks are the same |
| 6ce43658 | `test_wait_overlooks_a_range.py` gains cases, and starts the daemon through a link | Stricter. The old cases keep their assertions |
| 60486472 | Four more seeds of the simulator are marked | As strict, since no test ran them before. They fail at 350067ea too, and were not traced |
| 54f8e9aa | The tests of equal metrics poll the kernel, and bug 921's mark is no longer strict | Slightly looser than their first form, since a fix would now go unnoticed. The controls still require an exact state, so no lasting loop can hide. The commit also let reflectors share for a while, which e602405e took back |
| fb980ec4 | The tests of moved MRT files return to the real disk | As strict as at 350067ea. A tmpfs takes their extended attributes only since Linux 6.6 |
| 8736ca2c | The marks of bug 893 are removed | Stricter. The assertions are the same |
| the others | New tests are marked for bugs 884, 892, 903, 904, 911, 921, 924, 926 and 927 | No test that had to pass gained a mark |

## New tests that ask less than they seem to

No assertion was found that cannot fail. These could pass in spite of a fault.

| test | what it would miss |
| --- | --- |
| `test_before_the_new_program_starts` | It accepts any answer to the upgrade, even a rollback. If the exec comes a second late, an ordinary KEEPALIVE satisfies it |
| `test_routing_goes_on_and_the_plan_gives_up` | It tries the routing only after the plan has given up, so a freeze that ends then would pass |
| `test_a_path_that_has_no_folder_is_refused` | It requires an answer and a living daemon, but not that the answer is an error |
| `test_both_swaps_fit` | It counts resets, but does not check the neighbor's routes after the last swap |
| `test_the_reload_is_refused_or_survived` | It does not require that any reload was refused, so it may never come near the limit |
| `test_drain_after_a_graceful_restart_sends_no_tag` | It does not assert that announcements are deferred when the drain begins |

## Failures by chance

| test | risk |
| --- | --- |
| `test_move_to_the_multihop_port.py`, `test_neighbors_bfd_port_ends_the_session.py` | A stall of the host for 0.9 s ends BFD. One of the removed marks was for that, and nothing has mended it. Other unmarked tests with `bfd = true` share the risk |
| `test_upgrade_during_a_doubt.py` | It assumes that the doubt lasts until the upgrade. A keepalive that is under way as the test silences the speaker could end it, but the window is very narrow |

The unmarked swap that is undone after 0.3 s also passed with eight gaps from 0.45 to 2 s, once each. So a late reload is unlikely to fail it.

## Timers and thresholds

The daemon has no new timer. Its one new constant is TCP's 40 bytes of options, which comes from RFC 9293.
Three existing times have new uses. The files of [910](bugs/910-backlog-passes-for-short-segments.md) and [868](bugs/868-frr-restart-beside-bfd.md) say why no invariant would do for the length of a burst and for BFD's 50 ms.
That of [881](bugs/881-stop-empties-the-kernel-without-a-drain.md) does not say so for the 10 s that a stop now waits for a stalled disk, but only a time can tell such a disk from a slow one.
