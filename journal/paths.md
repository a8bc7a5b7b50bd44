# Multipath and the nearest exit

The figures are in [the record of version 0.3](version-0.3/features.md). The options that lost were reasoned about, and not built.

## What a shared route points at

Failover had to stay independent of the table's size, also when every sharer goes at once, as two links to one router do.

| option | outcome |
| --- | --- |
| a plain hash group of the sharers | It cannot hold a backup, since every member gets traffic. Losing all sharers would cost a write for each route |
| the resilient group that already held a primary and its backup, with more buckets | chosen. One kind of group serves both |

Linux deals out buckets by weight, rounded to the nearest. Sharers weigh 255 and the backup 1, so beside
one last sharer the backup is due 1/256 of the buckets, which rounds to none if there are at most 127. Hence the limit of 64 sharers.
The count and the sharers' weights have since changed, so that [flows stay in place](keeping-flows.md).

Sharers are sorted, so a set has one group whichever of them is the best.

A wrong guess: that a change to an offer other than the installed one could wait with the changes of
backup. With multipath that offer may carry traffic, and all of it if the kernel has not yet got the installed route.
So with `multipath` above 1, every changed offer has its prefixes compared with the kernel again.

## Where a cost is kept

| option | outcome |
| --- | --- |
| in the offer, set by import | A word more for each offer. Worse, a new cost makes a new offer, so each change in the interior protocol would announce that neighbor's whole table again, though no route moved |
| in a map beside the source, read when offers tie | chosen. Without `[fib]` it is a test of a null pointer, and only on a tie. A change reuses the sweep for suspect sources |

A route that discards has no cost. At first it had its next hop's, which was known only if another route had
named that next hop, so the choice depended on the order of events. The simulation found that in about one seed of ten.

The sweep has a price: a BMP collector is sent the source's offers again.

Swapping a group's primary and backup in place would make a change of cost one request. It is not done, since
routes that share a group may owe their order to different steps of the decision.

## Where a cost comes from

The kernel's metric is the only thing that every interior daemon can give. It turned out that not all do: zebra always writes 20, and BIRD 2.0.12
adds the route with a new metric and keeps the old one, even with a scan every 2 s. After a core link failed, those
routes made a loop that cut a border off for good. BIRD 2.19.2 and 3.3.2 replace it.
