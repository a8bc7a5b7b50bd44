# Keeping flows in place

When one of four anycast servers withdrew, 66% of the other servers' flows moved, and 85% with eight. BIRD and FRR move 22 to 28%.
Groups were already resilient, but each set of next hops got a new group, with another number of buckets.

## Options

Only the last was built. The others were reasoned about.

| option | outcome |
| --- | --- |
| Change the group's members in place | It serves only when all of a group's routes change alike. Prefixes that part ways need a copy anyway, and a replaced group in use costs a walk of the table |
| Make the buckets a function of the set, by rendezvous hashing | It needs no history. But Linux deals a lost member's buckets by its own rule, so those flows would all move twice, and 120 buckets would be shared unevenly by chance |
| Model Linux's dealing in the core | The order in which a lost carrier removes members would have to be guessed, and an earlier run's groups would have to be read anyway |
| **Read the last group's buckets from the kernel, and make a new group like it** | chosen. One mechanism serves withdrawals, lost sessions, parted prefixes, upgrades and graceful restarts. Failover is still one request |

## Writing buckets

Linux has no request that sets a bucket. But it goes through the buckets in order, and gives those of a member with too many to the last member with too few.
So the writer starts with a filler that holds them all, and replaces the unused group several times, with weights that equal the wanted counts.

That costs time. From a withdrawal or an announcement to the new route, on a heavily loaded machine, the median of 80 changes was:

| servers | before | now |
| --- | --- | --- |
| 4 | 2.0 ms | 5.9 ms |
| 16 | 0.8 ms | 19.5 ms |
| 64 | 2.4 ms | 14.2 ms |

Those figures are for one group. In a farm of 16 servers and 1,000 services, each on 8 of them, there are 964 groups, and scattered buckets take up to 40 ms a group. Two limits keep that from delaying repairs:

- A batch has at most one modeled group. At first a batch ended only after a page of 64 prefixes, and a failover waited for four such batches.
- Wrong routes wait for at most 32 modeled groups, and the rest get plain ones. A lost session and a return leave no route wrong, so they keep every flow.

| seconds, two runs on a busy machine | e0211dd8 | without the limits | with them |
| --- | --- | --- | --- |
| a server withdraws its 502 services | 0.10, 0.13 | 19.9, 23.3 | 1.2, 0.8 |
| a session is lost during such a withdrawal | 0.08, 0.08 | 0.79, 0.71 | 0.06, 0.10 |
| servers announce 20 ms apart, until all have their shares | 1.1, 1.1 | 30, 32 | 34, 50 |

The last row was mended later, as below. Every route forwards meanwhile, but over fewer servers, and other routes' backups wait too.
A rate limit of 20 groups a second, with a burst of 256, was tried first. It gained nothing (21 s), since Linux made them hardly faster than that.

## Fewer steps

Each replacement of a group waits for a grace period of RCU, and making one does not. So the cost is the number of steps, and that depends on how scattered the buckets are.

- Several newcomers took buckets in turns, which left runs of one bucket. They now take the same buckets, sorted by taker.
- Linux takes a member's *first* buckets when it has too many. So one step can give a newcomer the first buckets of all others, where the filler needed one for each.
  The plan now undoes such gifts from the end, and the last is made by the request that sets the final weights anyway.

`python3 -m forwarding farm`, three alternating runs on two cores of a busy machine, in seconds:

| | before | sorted | and gifts |
| --- | --- | --- | --- |
| servers announce 20 ms apart, until all have their shares | 16.1, 19.0, 18.2 | 1.5, 1.2, 1.4 | 1.1, 0.9, 1.2 |
| a server returns to its 502 services | 4.1, 5.1, 5.3 | 4.0, 3.8, 4.3 | 0.7, 0.7, 0.8 |

**Still open:** history scatters the buckets again. After four to six servers had each lost a session and returned, a return took 5 s. In long random histories among up to 16 sharers a group takes 17 steps, against 19 without gifts.
A filler for each run would bound the steps by the number of sharers, but needs up to 120 spare objects. It was not built.

## Weights

With equal weights, Linux's rounding depends on a member's position, so removing one of more than 16 can take a bucket from another. Weights in proportion to the buckets prevent that at any width.

**A wrong guess** was that this would be enough. Linux then gives most to those that have most. In a model of 300 random histories of lost sessions, the busiest server came to have 1.05 times its share in a farm of 8,
1.33 times in one of 16, and 5.1 times in one that had shrunk from 64. The unit test showed it, and two looser bounds failed too before the cause was mended.
The next group now passes on some of the buckets that Linux has just dealt. Those flows had lost their server a moment before, and may move a second time. Shares now stay within two buckets of even in that test.

## Sharing groups

The core names a layout by its history, and routes share a group only if they share that. A route that undoes its last change returns to the group that it left, if that still exists.
Without that, each flap would leave another group behind. Since each group is a walk of the table when its last member goes, further layouts stop at 16 million routes walked for a neighbor, or at 2,048 groups.

## Result

With 6,000 flows and each server leaving in turn, none of the other flows moved with 4 servers, nor with 8 in six runs of seven. The seventh showed 2% once, at idle priority under a load of 450.
The script accepts a sample that a server's return overlaps, and then blames that server's flows on the next change. Returns made on purpose during a sample gave 2 to 12%, all of them flows that went to the returned server,
and a settled sample gave 0% each time. The first run's samples were not kept. About 140 random changes among 3, 8 and 24 servers, sampled only once the daemon had settled, moved none.
An upgrade from e0211dd8 moved none either.
Nor did 12 losses of two servers at once by BFD, among 4 and 8, or the 24 returns after them.

Five providers with 900,000 routes each and 30,000 random changes came to 68 groups, against 26 at e0211dd8, and to 11 against 1 once all routes were back. Failover took 5 ms against 6.

Failover with 900,000 routes is as it was. These are three alternating runs of `bench/forwarding` on three cores of a busy machine, in milliseconds.

| failure | e0211dd8 | now |
| --- | --- | --- |
| one of two sharers falls silent, from its last BFD packet | 557, 488, 555 | 555, 564, 557 |
| a primary falls silent, from detection | 14, 17, 11 | 25, 13, 11 |
| a primary loses its carrier | 6, 5, 9 | 6, 6, 5 |
