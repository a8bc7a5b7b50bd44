# What a repair with route groups still costs

## The problem

With 2,400 daemons a large member's cut was clean after 1.0 to 1.7 s, against a target of 1.0, and the cores were busy for nearly all of the
repair. The prototype needs a tenth of that processor time. The stand-in for that exchange is 600 daemons in 400 members on 8 cores, with the
realistic table and churn. It has as many daemons to a core, and nearly as many origins.

## How to measure on noisy machines

The same build's cold start took 178 to 283 CPU s on machines of one kind, so runs side by side or in turn showed nothing under 30%. Two methods did better.

- **Both builds in one mesh** (`--other 0.5`), under different process names, sampled by `perf`, and then again with the halves swapped. Where the
  builds were alike, the halves agreed within 3% over a partition and its heal. It cannot judge a change that alters what neighbors are sent.
- **Constants that change between the rounds of one run,** read from a shared file.

The first method overturned the first guess, that the repair is bound by instructions: see the profile-guided build below.

## Where the time goes

In cuts, percent of the daemons' time: the kernel 26, the C library 10, rows and decisions about 20, references and definitions 9, output about 12,
the change history and the lab's tracker 4. No function has over 5. Churn at 10 changes a second takes 1.6 of the 8 cores by itself, and BFD 0.3,
which is a quarter of a carrier's cut. One change costs a daemon 275 µs, of which 45% is the kernel's.

So a table that cost nothing would gain about 1.5 times. The prototype had no churn, no BFD and no second origins. Those 2% of the prefixes are about half of
the rows, and nearly all the messages after the cut of a member with 10%.

## What each change gained

| change | gain | |
| --- | --- | --- |
| a stray place is found by its rank, not in a list; the family and the untidy mark lie in the page; tidying loads ahead; the tracker skips repeats | 8% in a partition and its heal, for 0.5 MiB | kept |
| a hold that nobody waits for sets no timer | the carrier 8.7 CPU s against 9.6, and the 10% member 4.0 against 4.6 (means of 9) | kept |
| an overdue BFD packet is noticed within 60 ms, not 170 | detection 0.36 s against 0.42 (medians); an idle daemon's BFD takes 1.06 ms a second against 0.85 | kept |
| small rounds keep their buffers, and prefetches follow the recipients | about 1%, by symbol | kept |
| all those, a tighter installer and [one probe for a new prefix](one-router.md) | 12% in a cold start, a partition and a heal; 3 to 11% in cuts | |
| link-time optimization; that with a profile | none; 1% | no |
| huge pages | 4 to 7%, for 1.3 MiB, and [they cost sessions](crowded-hosts.md#huge-pages) | no |
| mimalloc | 10% more in a cold start, and 3 MiB | no |
| BFD at 100 ms | the 10% member is clean 0.15 to 0.2 s sooner, and the carrier no sooner, for 70% more packets | no |
| a hold of 50 ms, and 2 x lag | 14% more messages, and slower | no |
| a nap of 10 or 25 ms after input, for larger turns | slower by 0.1 to 0.4 s | no |
| replaced routes are held too | slower by 0.4 s | no |

The carrier's cut has no exploring to remove: it makes 122 million route changes with holds of 100 ms and with holds of 600 ms.

With 2,400 daemons on 32 cores, in turn, three topologies, seconds until clean, before (d7caed5) and after (c05fb98):

| | before | after |
| --- | --- | --- |
| the carrier | 1.04, 2.07, 2.43 | 1.04, 1.85, 2.39 |
| its detection | 0.70, 0.84, 0.71 | 0.38, 0.41, 0.47 |
| the member with 10% | 1.62, 1.22, 1.55 | 1.39, 0.94, 1.15 |
| a partition | 5.5, 6.1, 6.0 | 5.1, 5.3, 6.0 |
| its heal | 11.1, 12.3, 12.1 | 11.4, 10.1, 12.5 |
| cold start | 32.4, 24.9, 24.9 | 23.6, 21.6, 25.2 |
| GiB | 47.6, 47.6, 48.1 | 49.1, 49.0, 49.6 |

## Deep chains

In the chain shape, a dead member's prefixes explore: 1,500 to 2,900 million route changes, where 130 to 150 million would do. The withdrawals need longer
than a hold to cross paths of dozens of hops. But a carrier's cut there waits for about five holds in a row, so a longer hold only moves the cost.
600 daemons, several topologies, seconds until clean:

| the hold | the member with 10% | the carrier |
| --- | --- | --- |
| **as it is** | 3.5 to 26 | 1.0 to 2.5 |
| 25 ms for each hop of the backups | 3.1 to 6.1 | 5.3 |
| the term for bytes, times a quarter of the hops | 3.2 to 8.8 | 1.2 to 1.3 |
| 25 ms a hop, once backups have themselves been lost | 4.0 to 9.3 | 1.5 to 2.5 |
| 50 ms a hop, likewise | 3.1 to 5.5 | 1.8 to 2.7 |

[The patch](experiments/pacing/longer-holds-on-long-paths.patch) has the last two. The last is the best for chains, on three samples. It was left out, since it would
also lengthen holds on paths of four or five hops, whose backups are often lost once when links are suspected at different times. That was not measured.

## Digests, again

A heal after the sessions have expired takes 75 to 85 CPU s, and one before that about 43. The difference is definitions, which is also most of what the dense
shape's cold start sends. Names could spare them only if a page were the same at every router, with a place kept for each prefix that lies elsewhere, and were always
defined whole. A name that an origin assigns would let one neighbor change the meaning of another's routes. A digest over the places that both ends have costs as
much to compute as the definition does to read. So the gain is at most about 2, and it was not built.
