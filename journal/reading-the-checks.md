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

## Changes since ee34235

Another model read these against docs/output.md and docs/promises.md as they stood at ee34235. It planted no bug to confirm a verdict. The four that were looser have since been tightened, in 65d46c0, and the same reader found those changes stricter. Only the history check's has a planted case.

| change | verdict |
| --- | --- |
| f326058: of two sources of the very same route, the later deadline counts | as strict as the manual. Promise 2 is about routes learned only through the lost session, and each source's own end is still timed |
| 7fa07ea: an earlier source that replaced its offer gives no loss's deadline | **looser.** It also lifts the deadline of the equal backup, which by then is the only source. If that is lost within 2 s or while the kernel is busy, promise 2 is not checked, and a busy kernel excuses the stale route without end. Undone: an offer that has ended counts only until its own deadline. To let it count for nothing fails seed 9000015723, where the neighbor holds the route of a source with a longer hold time. Seed 9000019604 fails again, as [bug 350](bugs/350-equal-backup-lost-behind-the-kernel.md) |
| f326058: a detour may begin anew after a route in a catalog has won | **looser.** The old detour is kept as if its hold ran on, and may be restarted as if it had ended, so a router that restarts a hold passes. The 2 s for a stale route still bind. Tightened: when the router is next idle, the old detour is dropped if its hold has ended, and otherwise cannot be restarted. For that the monitor reads the router's hold. To forbid any new detour after an idle moment fails seeds 9000006764, 9000009655 and 9000013977, whose first holds had ended |
| f326058: a route in doubt may also be beaten | undone in 536f32e |
| 1f05268: an equal route is always credited to its new source | as strict. The earlier source keeps its claim |
| 1f05268: a swamped router's pause may come before a detour | as strict by itself, since the detour's own end binds. But it stretches the 2 s for restarted detours to 6 s, or 12 s if the router made way |
| 57f4083: a doubt that comes during a detour lets a roundabout source keep the route | **looser.** `is_suspect` also holds for a link that is taken for cut, whose route is lost and not in doubt. The source may keep that until the detour ends: 0.9 s, or up to 5 s after a question. Tightened: it also asks `is_usable` |
| 3ef443a: the history check remembers a loss from which the offer returned | as strict where the route is lost again, as in the failed record and the planted cases. **Looser** where it returned for good: in that loss's last 2.5 s, a router with a backup may withdraw the very route that it has installed. Tightened: the route must be out of date again. `AtThatDeadlineIfTheRouteReturnedForGood` failed before |
| 2b08a74, 536f32e: the monitor's other changes | stricter |
| 2bf78f5: the lab's check of nested own prefixes | as strict. It demands the absence that docs/forwarding.md describes |
| 536f32e marks `test_distant_peers`, and `test_nobody_loses_the_routes` without catalogs, xfail | their bodies ask as much. The daemon is worse, by [the undoing of a detour](bugs/218-detour-makes-a-loop.md) |
| `test_export_lists_split_rows.py` | as strict. It asks at the end, and not at each step, that nobody was closed, from the same log |
| `Lockstep` | the same limits and more cases. Its AS numbers changed, and with them the tosses. One new case fails, and is disabled as [bug 316](bugs/316-a-crowd-with-core-routers.md) |
| the other system and unit tests | as strict or stricter: they gain cases, controls or assertions |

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
