# A reading of the checks' changes after 0b9a948f

A model reading the tests, which wrote none of these changes, read those after 26bf8d2f, up to and including a2afea58. It compared each changed check with its earlier form, and each adopted test with the tester's script.
It ran no test and planted no bug, so the verdicts rest on reading. The simulator's checkers and model and the benchmarks end as they began, and the harness only gained two functions for new tests.

## Existing checks

| commit | change | verdict |
| --- | --- | --- |
| d77643cf, 8b14c2af | `test_both_links_are_silent` runs under load, marked `known_race` | It was looser, since no number of circling packets failed it. As strict since 8b14c2af, which restores the unmarked case that runs alone |
| b38b5ea0, 8b14c2af | `LeavingInTurn` loses its four cases of `every_way` at 400 ms | **Looser** than when they were added. They were required until the wait was shortened. The two with two routers run again, but the two with four are disabled under bug 680 |
| 382e1ae6, 8b14c2af | `test_a_pause_in_the_middle_of_a_long_transfer` and `test_send_window.py` go with the bound on a socket's backlog | It was looser, since they test the daemon from outside. Both are back with their limits, the first marked for bug 10 and the second as `test_hindered_sender.py` |
| 77627f91, 5d72b7e3 | The limit on a large server's turn | It was raised from 1 to 4 million calls after the test failed at 2.9 million. The limit is back, but in a disabled test of bug 705, so **nothing that runs bounds the turns of that stop** |
| 880a8e93 | A large server must drain every client at a stop, where it had to drain none | The old test required [bug 444](bugs/444-large-server-drains-no-client.md). The new one compares every client's count too |
| 8ff0179a, 382e1ae6, a2afea58 | The marks of bugs 156, 10 and 158 return with their reverted fixes | As strict as at 26bf8d2f. The tests of the reverted MED rule go with it |
| 0b9a948f, 5ff03f61 | The test of a removed own prefix is marked, and then unmarked | As strict. It ends unchanged |
| 677e5d22 | The comparison across an upgrade ignores `unchanged_since_ns` | As strict. It is the other name of the age that was already ignored, and a new test checks that age |
| 3bb31174 | The large renewal asks for 3 s in place of 600 s | Stricter. It is unmarked, and every route must then expire |
| 0d465f2e | In the test of ghosts, only a client that reflects has the path withheld | As strict. The rule is narrower, and the other client may now get no withdrawal at all |
| the others | Marks are removed or move to new cases, and tests gain cases | Stricter. Every old case keeps its limits and workload |

## Tests adopted from testers

| script | verdict on the adopted test |
| --- | --- |
| `test_reflectors_rule_makes_backups_loop` | It asked for less, since it passed at the first look without a loop. It looks at 61 s again since a2afea58. The case with two reflectors is marked for bug 642 |
| `test_rolling_upgrade_makes_a_loop` | As strict since a2afea58, but it skips unless `KESTREL_RELEASED` names a build of 0.3.1 |
| `test_reflector_and_client_disagree_on_meds` | As strict since a2afea58. Its borders keep their MEDs by a setting, where the script ran 0.3.1 |
| `test_forced_send_backup_kills_the_daemon` | **Lacks the case with 5 MiB free.** With 2 MiB it is stricter, since the provider's session must last |
| `test_backlog_in_short_segments` | As strict since 8b14c2af, except that the case with a password at 96 kbit/s is marked `known_race` for bug 10 |
| `test_crowded_host_withdraws_working_routes`, `test_third_loss_cuts_a_deadline_short`, `test_other_loss_uses_up_the_replacements_time`, `test_few_losses_join_a_backlog_of_few_rows` | **None was adopted** by a2afea58. They are the latest finds |
| `test_remade_link_is_called_preserved` | As strict, but marked for bug 502. It also counts the kernel's objects |
| `test_ghost_with_a_like_exit_is_never_sent` | As strict. Its client now reflects a route, so that the narrower rule applies |
| `test_send_backup_reload_closes_sessions` | Stricter. It tries more sizes, and a refusal must name the memory |
| the others | As strict. They have the scripts' assertions and values, though some drop a control or became cases of older tests |

## New tests that show little

| test | why |
| --- | --- |
| The new cases marked `known_race`, for bugs 10, 312, 680 and 704 | Neither the symptom nor its absence fails them. Only their other steps can |
| The disabled cases for bugs 312, 680 and 705 | They do not run, so nothing shows when their bugs are mended or get worse |
| `test_all_meds_are_compared_while_the_session_lasts` | Its check of `plan` only requires a word to be absent, so it would pass if `plan` were reworded. Its other checks can fail |

## Later changes

The forced reload got its case of 5 MiB, and the four scripts for bugs 746, 747, 749 and 750 were adopted. The two for 746 share one test, without their controls.
Three cases of `test_backlog_in_short_segments.py` were marked as races. A second reader found that looser, and the marks are gone. It found the rest, up to 5baa70d5, as strict or stricter.
