# Route groups

## The problem

With standard BGP a repair spells out every prefix on every session: 26 million UPDATEs for a carrier's cut among 600
daemons. [Labels](labels.md) shrank the table, but left that cut at 29 CPU s.

**Shipped** in version 0.2.0, whose `docs/route-groups.md` has the format, and since replaced by [catalogs](../docs/catalogs.md). The same cut takes 220,000 messages and 8 CPU s, and 6 when the
sessions have carried those groups before.

## The choices

| question | chosen | the other way |
| --- | --- | --- |
| what a group is | the sender's page, so it keeps no names | blocks of sets need [another table](labels.md#the-options) |
| what is defined | only prefixes that are being announced, so one bit for each neighbor and prefix | whole pages need one bit a page, but show a peer the prefixes and communities that policy keeps from it, and count against its prefix limit |
| the receiver's map | it takes a new group over place for place, and keeps a list of segments | 4 bytes a prefix is 3.6 MB for each full feed |
| attributes | a specimen UPDATE, read by the one decoder | a second encoding would need RFC 7606 again |
| the limit | in the capability. Past it the sender uses UPDATEs | counting definitions against `max_prefixes` alone would reset a customer that only replaces its prefixes |
| freeing | FORGET, sent when the sender has no route, whoever else has defined the prefix | waiting until the id is free deadlocks, since two routers may each have defined it to the other |
| small churn | groups too | UPDATEs are larger than a reference, and would leave prefixes without labels |

**Names that are digests** were weighed and not built. They would spare definitions after a reset, and on backup sessions. Those are
17 MB a daemon in a cold start, about a quarter of a first carrier's cut, and most of a heal. But a digest matches only if both ends have the
same 64 prefixes, and most pages of the realistic table hold a prefix with two origins, which lies elsewhere at half of the routers. And a definition holds only
what policy lets through. Both would have to change first: a prefix would have to lie in the pages of both its origins. It is still the
best next step for heals and for dense meshes, where a router gets many full tables.

## What each change gained

600 daemons on 8 cores, CPU s.

| change | gain |
| --- | --- |
| groups, over labels alone | the carrier 29 to 8.3; the cold start 390 to 252 |
| labels compared in one pass, the loads of a message's definitions overlapped, and no look-up for routes that a neighbor holds | the cold start 252 to 219, and the carrier 7.6 to 7.3 (one run each; not timed apart) |
| loading the next messages' definitions ahead, and interning offers together | with 450 members, four cuts took 31, 31, 25 and 23, against 42, 26, 26 and 37 on the same machines. That includes a cheaper idle loop and history, and is within the noise |
| a round's definitions go together, one for each page | 240 daemons, the real table: the cold start 192 (one run) to 160, 162 and 172. Standard BGP takes 130 to 140 |

On the real table an ANNOUNCE is for six prefixes, as an UPDATE is, and the definitions are extra. So groups gain nothing there, and cost
a fifth more in a cold start and 2.6 MiB. A gain needs the part of the path that lies behind the origin to be in the label too.

## What is left between it and the roofline

[A later round of work](repair-cost.md) has a newer profile, and what else was tried.

The prototype took 0.6 to 0.8 CPU s for the carrier, with 51,000 messages. Here, for each daemon: 12,900 changes of an offer, 2,600 rows swept,
3,900 rows sent and 1,450 definitions, in 13 ms.

| part | CPU s of 7.3 |
| --- | --- |
| rows changed and decided | 1.9 |
| the kernel: copying, zeroing pages and waking | 1.5 |
| definitions on sessions that had not carried these routes | 1.0 |
| output | 0.6 |
| tidying, the allocator's statistics and the lab's tracker | 0.5 |
| all else, each under 0.05 | 1.8 |

Second origins cost more than their 2% suggests. Without them the carrier takes 4.3 to 5.0 CPU s and 82,000 messages, and the member with 10%
takes 0.9 CPU s and 6,500 messages, not 2.9 and 180,000: each other member's share of its prefixes is an announcement on every session.

The first estimate was 3 ms a daemon. It took a row change to cost 60 ns, and it costs 250, since every turn begins with cold caches.
