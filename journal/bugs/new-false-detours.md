# Withdrawals waited for a detour that was none

**Found by:** the simulator, once its monitor allowed a late withdrawal only where docs/output.md does. 46 of 374 seeds failed.

**How it showed:** A neighbor that may not have the new route kept the old one for 0.4 to 1.7 s. Its packets followed the new one meanwhile.

| when | cause | seed |
| --- | --- | --- |
| a route with a lower MED had beaten it | to tell a route that has become worse, the holds compare it with the new one. That comparison left out MED | 21 |
| its link was in doubt, and the backup avoided that AS | while several networks were blamed, every backup counted as mutual | 93, `--features` |
| the same, and the neighbor was the backup's own source | a path without the blamed AS counted as roundabout. The blamed AS need not even be the doubted one | 12, `--route-server` |
| it was really lost, and then its backup became worse | the detour took over the hold on loss | 13, `--route-server` |

**Fix:** `is_better` counts MED. A doubt makes a detour only if the backup is internal or leads through the doubted AS, and roundabout is measured
to an AS that this router doubts. No detour begins during a hold on loss while a neighbor has a route that is gone.

**Test:** Those seeds, which are among the simulator's tests.

**Cost:** None measured.

**Left:** When an internal backup is lost during the detour and a third route wins, the withdrawals still wait, now for that route's hold of up to 1.7 s
(`--storms --behind --first 3000023004`, before hosts were crowded). The third may be a mutual backup too, so the manual now says so, and the monitor allows it.

**Not built:** Sparing only the neighbors whose route still works. A route that is replaced while the kernel is busy counts as gone, so with `[fib]` that would bring [bug 67](067-two-doubted-links.md) back.
