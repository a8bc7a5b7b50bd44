# Remembering what happened to a prefix

An operator wants a prefix's past, and each route's age. In the exchange a daemon has 14 MiB, and a
repair changes 20,000 rows in 3 ms, so neither may cost memory or time for each prefix.

| option | cost | verdict |
| --- | --- | --- |
| a time for each prefix | 3.6 MB for 900,000, and a write for each prefix of a row | too dear, and gives no past |
| a time in each row or offer | equal rows no longer merge; an offer's time is wrong for a prefix that joins it later | not built |
| a ring of whole changes | 900,000 entries for one lost session | not built |
| runs of ids that point to shared events | 16 bytes for a page, or for many whole pages | chosen |

The order of the runs, not of the events, is a prefix's order, since events overlap in time. Ages are
read from the same runs, so a route older than the history has only a lower bound.

Ids are reused. Keeping them while the history mentions them would keep a lost table's memory. So
freeing ids is an event too, which keeps the prefixes if they are few, and else ends what is known.

Cost was measured with 20,000 rows of 8 prefixes, by adding four more observers and taking the least of 30
runs. The first version took 14 ns a row for a lost session and 24 ns for announcements; it looked up the
event in a deque for each. A pointer to the open event, and a test for "the same page again", made both 8 ns.
That flattered it. In a repair among 600 daemons, rows come from many neighbors in scattered pages, so each
added a run and pushed one out, for 5% of the processor time and a history of only that repair. Now a second
may fill a quarter of the history, and the rest of it is only marked as missing.

A shared event cannot hold each prefix's path: a real table has 77,000. The path is instead read where it is free, from the
table for the last change, and from the next event, which keeps the path that it replaced, for an earlier one. Events are
split by the neighbor that takes over only until the second's quarter is used, so that a lost table is still noted whole.

The default is 128 KiB, under 1% of such a daemon, which holds under a thousand lone changes. A
router with `[fib]` has its host to itself and gets 8 MiB.

## What the optional features cost an exchange that uses none

The history is the only one that is always on. The features landed between other changes, so two builds were made from a202c2d: one with
origination taken out, and one with only the features' commits added, up to 9c22ce1. They took turns on 8 quiet cores:

```sh
kestrel-lab generate mesh --routers 300 --prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 \
    --multi-origin 0.02 --cut small,carrier,large --rounds 2 --reset
kestrel-lab run mesh --kestreld BUILD
```

| | without | with |
| --- | --- | --- |
| twelve cuts and returns, summed seconds until clean (3 runs) | 8.16, 7.59, 6.66 | 8.05, 6.81, 7.85 |
| cold start alone, s (median of 18, and range) | 9.7 (8.1 to 13.1) | 10.4 (8.5 to 14.9) |
| peak memory, MiB (median of 18) | 5,624 | 5,688 |

Memory grows by 1.1%, within the 3% allowed, and repairs take as long. **The cold start is probably a few percent slower**, which misses
"no worse": pair by pair, the median is 2.7% and the mean 5.0%, with a standard error of 2.6, and 13 of 18 pairs were slower. In a profile, the
features' own functions take 1.1%, nearly all of it the history's, and `Installer::set_offer`, which calls the observers, 0.7% more.
