# Tests that can judge another core

Two things stood in the way of replacing the table and output.

## Expected failures checked nothing

With no daemon at all, each of 52 tests that were marked `xfail` still "failed as expected". Now the mark needs one exception, `KnownBug`,
and only an `assert` that stands directly in a `with symptom():` block becomes that.

| option | outcome |
| --- | --- |
| `raises=AssertionError` | the harness reports a dead daemon by an assertion too |
| converting every assertion in the block | `assert withdrawals(network) == 0` would again cover the whole set-up. So `symptom` looks at the traceback's depth |
| plain strict marks | 3 of 52 cases passed by chance in the first run, and one more in the third |
| strict, but a pass is repeated up to four times | chosen. No failing run is repeated |
| the same for bugs 41, 157, 245, 314 and 338 | they depend on the host's timing, and 338 shows in one run of nine. They are `known_race`, and may pass |

Limits that no design removes, such as a cut behind a proxy, are now tested as limits.

## The simulator restated the algorithm

Its monitor allowed a replacement 2 s, less an excuse for each of output's waits, and had a copy of the rules for detours. Those checks are now in `tests/sim/pacing`.

The first idea was to raise the 2 s to 16 s, and to let any installed route pass until the end. That would have let a withdrawn route stay
installed, and the 2 s had also stood in for deadlines that had no check of their own. So these were added:

- An installed route must be on offer at every idle moment, and may be the beaten one for 3 s.
- A neighbor may hold a replaced or forbidden route for the hold time and 5 s, and a beaten one for 60 s.
- Deadlines are checked when the message is sent too. A patrol once a second would miss a withdrawal that is slightly late.

Today's core passes them in 1,376 further seeds. A trial build with other timing rules failed 15 of 60 seeds with the checks of pacing, and none of 300 without.
The checks still found a fault in it: with its limit of 15 s on a question, replaced routes outlive their deadline in a deep mesh.
Without the checks of pacing, the seed of bug 350 still breaks promise 2, and that of bug 259 breaks no promise.

The monitor still takes one thing from inside the router, the body of a catalog that crosses no wire. Asking for it on the wire would change what the router does.

## Tests that pin today's mechanisms
(M) = failed on the prototype. The rest is from names, includes and docstrings, not from reading each test.

| kind | tests | do |
| --- | --- | --- |
| unit/router, overload | (M) `CrowdedHost.*`, `BehindAfterACut.*`, `LongJob.AfterACutARouterThatIsBehind*`, `Repair.HoldsLongOnlyWhile*`, `Asking.{ALateRouterWaitsLonger,ARouterThatIsBehind,OnACrowdedHost}*` | delete |
| unit/router, timers and turns | (M) `Asking.{AFallbackAfterAWorseRoute,OneWhoAsksAboutAHeldRoute,WaitIsPassedOn}*`, `Detour*`, `ManyBundles.ALossIsDecidedInSlices`; hold_wake, worklist_sharing; the turn counts of long_job, late_router, late_reload | delete or restate |
| unit/router, **keep** though (M) | `Asking.{AMuteSourceCostsOneWait,APromptRouterDoesNotWaitForEver}*` (with 2 s), `Flapping.NeverLeavesADeadRoute*`, `HeavyLoss.AnInternalNeighborLoses*`, `AReloadOnAStarvedRouter` | outcomes |
| name internals | unit/router/{busy_server,late_router,repair,export_change,listed_routes,last_resort,long_job,stalled_reader,backup,many_neighbors}, unit/control/explain, unit/fib/kernel_table, fuzz/message, stories/catalog_{sending,tails,filters} | port the few lines |
| layout | unit/table/{storage,id_index}, unit/output/worklist, unit/import/{run_finder,originator}, unit/decision/ranking | delete; port unit/import/table_model |
| stories | (M) `SharedDoubt.ALoneDoubtMovesTheTrafficAtOnce*`, `TwoDoubts.*` (both want the move within 10 ms). All others but `Liars` pass on the prototype | allow 3 s |
| bare seeds | the eight named in tests/sim/CMakeLists.txt; `--behind`; disabled `sim_backup_after_a_pause` (259: passes with pacing off). `sim_equal_backup_lost` (350) still fails promise 2 with pacing off | delete; make 350 a story |
| system, times of holds and rounds | deadlines/{pause_during_hold,second_withdrawal_skips_the_hold,other_prefixes_count_as_flaps}, catalogs/{unanswered_question (0.3 s; the design allows 2),new_routes_starve}, the 31 s cases of operations/endless_reloads | restate |
| system, today's memory layout | stress/{charges_for_split_bundles,export_lists_split_rows,split_rows_pass_memory_guard,catalog_over_known_prefixes}: outcomes, but their sizes may no longer reach the limit | resize |
