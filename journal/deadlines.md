# A deadline for each route that a neighbor holds

## The problem

At 5153fae a row had [one deadline](schedule.md#where-the-deadline-lives), and did not know whose route a neighbor held. Three mechanisms made up for that: later
deadlines kept aside for those who had caught up, a flag for slow readers whose deadline had been dropped, and a mask of beaten sources for each page.
Behind a stalled kernel any loss among a prefix's recent routes set the deadline, so a neighbor could be sent a withdrawal for a route that was alive.
The simulator found that, and in dfef5cc and 04ba5ae its monitor and the promise were changed to allow it.

The monitor now keeps, for each neighbor and prefix, the source of the route that was sent, and starts a deadline only when that source's offer ends.
With that, 5153fae fails 3 of the seeds from 1000 to 2999, and these stories:

| story, each behind a stalled kernel | 5153fae withdraws |
| --- | --- |
| a route is lost that no neighbor was ever sent | the held route, which is alive |
| the held route has a hold time of 30 s, and another with 3 s is lost too | by the shorter one |
| the held route's link is suspect for a moment | the held route, long after the link is back |
| the hold time is 90 s or more | after 45 s, the most that 6 bits could say |

## Options

| | why not, or why |
| --- | --- |
| a deadline and a source for each row and recipient | about 6 bytes for each, where there are now two bits |
| a table beside the rows, by page, of prefixes and recipients | about 48 bytes and an allocation for each row of every repair, and each delivery must visit it. It does not follow a row that is copied |
| the 6 bits for the usual case, and such a table for the rest | two mechanisms, and times that wrap |
| **a number in the row, for an immutable list of who holds what** | 4 bytes a row. The rows of a repair share a few lists, and a delivery only clears the number, as it cleared the deadline |

Only the last was built. Lists are not kept up as messages leave, but read through the row's bits. So a recipient that caught up and is out of date again must be struck
from the list, which `Deliveries` does as the only writer of those bits. Unused lists go in one pass over the table, not in slices, so that no row can
move behind a cursor. That takes a thousand new lists or more, and an ordinary repair makes a few.

A route server's client may hold a second choice, so its route is found by ranking the offers without the one that has just come.
At first a client was taken to hold any offer that went and that it would have preferred. Seed 13161 with `--route-server` showed the mistake: when a suspect link's session ends,
its offers go, but the clients left them long before. Where MEDs tangle the ranking, a reload has just changed the client's filter, or a link changes its state twice
within one sweep, the ranking can still name the wrong source. No seed showed that, but [a test did](bugs/013-deadline-of-the-wrong-source.md), and the source is now recorded.

## Slow readers

A passed deadline used to be dropped if only readers with full sockets were left, since it would have counted against the others. Now it stays, and is looked at each second.
One look could meet a slow reader in the moment when its socket has room, so a reader counts as slow if it was full at either of the last two.
A deadline that has passed prevents no hold, or one such reader would take the holds from everyone.

## Cost

One run each, on a busy 32-core AMD EPYC virtual machine.

| | 5153fae | now |
| --- | --- | --- |
| `StaleRoutes` and the rule, as a share of `kestreld`'s samples in `perf`: 40 daemons, the realistic table, a cold start, two cuts and their returns | | 0.4% |
| `kestrel-bench --scale 0.3 backups`: a whole table replaced on a tenth of a core, and routes withdrawn | 3.33 s, 0 | 3.43 s, 0 |
| `kestrel-bench --scale 0.3 route-server`: processor time | 0.33 s | 0.32 s |
| last resorts in seeds 1000 to 2999 | 357 | 266 |
| the same in seeds 1 to 1600 with `--route-server` | 1,270 | 1,433 |

## Overdue replacements in UPDATEs

Route groups let any overdue replacement go out of turn, and catalogs at first only their own. So a few lost routes from another make, behind a long backlog, were withdrawn although their backups were ready.
Sending all of them out of turn was not built: a router that is that far behind meets promise 2 only by withdrawing. So the first 1,024 rows after each search go as replacements.
In `last_resort_test.cpp`, 100 such routes behind 29,900 other changes cost 100 withdrawals before, and none now. A whole table on a starved router is still withdrawn, where route groups replaced it.
