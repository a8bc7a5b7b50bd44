# A reading of the checks' changes since e131e18

By a model that wrote none of them. Its own changes to the monitor have not been read by another.

| change | verdict |
| --- | --- |
| `less_catching_up` | too loose, and tightened. It ran past deadlines, applied to route servers, and gave any crowded router 6 s more. It still does not check that lone changes and a suspect link's replacements leave at once |
| what lets a router make way | too loose: it would have passed [bug 209](bugs/209-two-small-losses-stop-announcements.md). It now needs 4,096 lost routes, but not yet several networks |
| `less_lateness` | no longer covers what a lost session carried |
| detours, `lose_backup` | looser than at e131e18, where no withdrawal waited, but as docs/output.md now says. They end within 5 s and move no deadline. A route that had become worse was allowed a question, which is undone |
| the monitor's other changes | as strict or stricter, but for a route changed in a session's last read, which has just promise 2's time |
| 80cc4c1, 254b996 | undone as proposed: a BODY is due 2 s after its WANT |
| b70278d in part, 011fb37, the lab's excuse for resets | undone |
| the lab's watch of withdrawals, the history check's resets | stricter |
| the late IPv6 address | stricter: it allows no reset |
| the pace of endless reloads | sound: it failed twice in two runs with the wait cut back to 10 s |
| the RPKI test marked xfail again | its body is unchanged. It shows an open part of bug 20 |
| the marks of the 1,000 daemons | too loose, and unchanged: they hide any failure of those runs, also a crash or another broken promise |

## Tests with their fix taken out

| tests | result |
| --- | --- |
| `crowding_test.cpp` | each failed. None noticed the loss of the limit on one wait, so one was added |
| `Resting`, `crowded_host_test.cpp` | each failed, also the case of bug 209 |
| bug 201 | failed for each of three parts. The search for a neighbor without a filter (`making_room_`) can go unnoticed by these tests |
| bug 202 | fails on e131e18. It passed with the old wait imitated in today's code, which was not explained |
| bug 203, `SessionEndsLongAfterACutThatItSurvivedWhileTheRelayLags`, `ProvidersRouteLeaksDuringARound` | failed |
| 2f72f76 | has a test now, `WaitingInput`, which failed |

## Seeds that failed

Both have `--storms --behind`, and have since come to pass by chance. The first is mended as [bug 256](bugs/256-next-backups-source-keeps-our-route.md). The second is not.

- 4200033004: a detour's backup is lost, and the next route's source keeps our route, though its path avoids the doubted AS. The two can forward to each other until the hold ends.
- 4200047007, with `--features`: a swamped router's failover stayed unsent after the reply to its catalog's name. By reading, `Outbox::schedule` for a catalog does not mark the failovers.

## A test that fails under load

`test_two_doubted_links` lost 15,000 to 250,000 working routes when 18 copies and six busy loops shared four cores: in 3 of 6 runs before the fixes of bugs 270 to 272, and 2 of 6 after. It was not traced.
