# A reading of the checks' changes after 6ccd5251

A model that wrote none of these changes read them, up to and including 733ad799. It compared each changed check with its earlier form, and each adopted test with the tester's script.
It ran no test and planted no bug, so the verdicts rest on reading. The simulator's checkers and workloads and the CI scripts did not change.

## Existing checks

| commit | change | verdict |
| --- | --- | --- |
| ce2c8fa8 | `test_both_links_are_silent` runs alone | **Looser.** It failed in CI beside other tests, probably for [bug 621](bugs/621-two-kernels-back-each-other-up.md), and now runs without that load. Its assertion is the same. The bug has a marked test and a known issue, but no fix. To be as strict, it must run beside the others again |
| 5700b347 | The linter is clang-tidy 22, with eight more exceptions | Stricter. All 178 checks that were on are still on, beside 25 new ones |
| 042575fc | The lab excuses resets for each spell of faults | Stricter. The time between two faults is no longer excused, and a paused router's last reset is timed |
| dbaf4b7d | The lab leaves out a step of the host's clock | As strict. Nothing changes without a step, and a test shows that a late withdrawal is still found with one |
| b69cf8da | The marks of the 1,000 daemons | Stricter. They no longer excuse promises 1, 4 and 5. They still excuse a wrong table or a forwarding loop, which count under promise 3 |
| b611532a | The memory sweep's providers get a send hold time of an hour | A setting changed, but the test was wrong: they never read, so the daemon must close them after the default time. The sweep is stricter, since it now fails for any closure but an operator's, and not only for a lack of memory |
| cda7c47c | Two memory tests reload with `--force` | As strict. The flag passes the new refusal, so the same rules meet the same limit |
| cda7c47c | `test_new_import_rules_cost_no_session` accepts a refusal | Stricter. Its mark is gone, and the refusal is what the mark asked for. `test_new_import_rules` requires rules that fit to be accepted |
| cae51619 | A table that gains a prefix every second stays in quarantine | The old test contradicted the manual, which requires a whole table. Its replacement was looser for small tables, and a tester found a regression there. It is as strict with the test that 119faeb8 adds |
| a27bcf01 | The F bit is expected after a reset | As strict. The old test required [bug 586](bugs/586-reset-flushes-stale-routes.md). The whole capability is still compared, and a cold start must still clear the bit |
| 844fd6af, 4d6518ab | The marks of bugs 220, 234 and 331 move to new cases | Stricter. The three old cases must now pass |
| 81eb2764 | The screens' random rules may remove communities | Stricter. The seed draws other rules, from more kinds, and the limit is the same |
| 0371dcf1, 575c16a6, 7b8a781e, 7d27a78c, 7bb20b37, 844fd6af, 09861e84, cae51619, d3aaa9eb | Marks are removed | Stricter. Limits and workloads are the same |
| the others | Tests gain cases or parameters, share code, or reword their marks | As strict. Every old case keeps its values, and none gained a mark |

## Tests adopted from testers

| commit | test | verdict beside the script |
| --- | --- | --- |
| e911d327 | `test_spare_route_cuts_a_drain_short` | It was looser, since the reflector's case passed but was marked as a race. As strict since 4ec25c1c, which moves the mark to a case that forces what is still open |
| 7ade412b | `test_calls_that_are_closed_unread_shorten_no_open` | It was looser, since a scripted neighbor replaced OpenBGPD. As strict since 4ec25c1c, which adopts the script too |
| cae51619 | `test_a_lower_limit_ends_no_quarantine` | It lacked the reload that changes only `max_prefixes_action`. As strict since 4ec25c1c |
| 8a243a68 | `test_bmp_table_ends_with_stale_routes` | It stopped at End-of-RIB, and the script also checked the table after that. Stricter since 733ad799 |
| 81eb2764, 61f651dd | `test_one_export_edit_takes_minutes` | Stricter. The first table gets 60 s in place of 400 s, and the edit still gets 60 s. The easier control is gone |
| 084d4fc8 | `test_refused_upgrade_ends_a_lease` | As strict. The lease and its renewals are the same, and the refusal is now required. The control without an upgrade is gone |
| 35aba921 | `test_own_next_hop_rule_misfires.py` | As strict about who gets the route. It may wait longer for it, but the script's sleeps stood for no deadline |
| 07a933b9, 832d7f60 | `test_ninth_source_waits` and `test_reset_revives_a_lost_next_hop` | As strict, but marked, since bugs 520 and 503 are still open there. The marks fail once the symptom is gone |
| the others | The other adopted tests | As strict. They have the scripts' assertions and values |

## New tests that show little

None of the new tests is unable to fail, but some cannot fail where one would expect it.

| test | why |
| --- | --- |
| The new cases marked `known_race`, for bugs 158, 188, 282, 313, 547 and 621, for BFD after an upgrade, and for ADD-PATH clients with their own rules | Neither the symptom nor its absence fails them. Only their other steps can |
| `test_plan_knows_whether_a_quarantine_ends` | If `plan` foresees no route, the wait ends at once, so a route that came a little later would be missed |
| `test_plan_moves_to_the_same_neighbor` | It only requires a phrase to be absent, so it would pass if `plan` were reworded |
| `test_a_feed_offers_a_rejected_entry` | It also passes if no catalog is shown at all |

After this reading, the author of ce2c8fa8 took its `alone` back. That test runs under load again, and is marked `known_race` until bug 621 is mended. The reader has not seen that change.
