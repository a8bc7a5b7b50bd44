# A last resort took routes that had time left

**Found by:** the simulator, in 26 of 50,260 seeds, such as `--features` 4402007149.

**How it showed:** Behind a stalled kernel, an eBGP neighbor got a withdrawal seconds early, or for a route that still worked.

| cause | fix | story in `deadlines_test.cpp` |
| --- | --- | --- |
| A row changed again when only some neighbors had the last change. It then kept the earliest deadline, and forgot which route anyone held. | With a kernel table, such a row keeps a deadline for each *cohort* of holders (`cohorts.hpp`). A last resort spares those with time left. | `MixedHolders` |
| A prefix got a label, which gave the held offer another id. It then seemed to be withdrawn. | The deadline follows the new id. | `BeatenRoute` |
| A held route was withdrawn while the daemon was paused, and its time counted from the last look before the pause. | The look comes before any news is read. | `StalledHub.ALossThatIsReadAfterAPauseCountsFromThen` |

Rows with a slow reader could also merge and lose their deadlines. With a kernel table they now merge only if those agree. That was found by reading, and has no test.

The opposite fault showed in `--features` 5100002127. A source's next session offered the lost route under the same id, which lifted the deadline, and an iBGP neighbor
kept that route with the preference of a doubt. A lost session's deadline now stays (`ReturningSource`).

## Options

| | why not, or why |
| --- | --- |
| a second deadline in each row | a hub's neighbors can hold three routes |
| shared lists, [as in 0.3](../deadlines.md) | they need collecting, and every row would pay |
| **a map for only the rows whose holders differ** | a router without a kernel table never fills it, and it is dropped whenever output has settled |

Only the last was built. The row's own deadline still ends holds, so a cohort can only put off a withdrawal.

## What remains

These were found by reading. Each gives an early withdrawal, and never a late one.

- An upgrade handed over one deadline for a row. That is [bug 791](791-upgrade-gives-all-holders-one-deadline.md), and fixed.
- Near a memory limit further rows get no cohorts, which is [bug 792](792-one-deadline-near-a-memory-limit.md).
- ADD-PATH neighbors have the row's deadline. That is [bug 703](703-add-path-neighbors-paths-share-a-deadline.md).

A third, a slow reader's beaten route, is [bug 702](702-beaten-routes-time-runs-early.md), and fixed.

Fewer than 10,000 fresh seeds have run since, which is too few to show that the kind is gone.
