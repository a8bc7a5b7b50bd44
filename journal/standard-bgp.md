# The cost of an UPDATE

## The problem

After labels and the history of changes, one router took 15 to 80% longer than 0.1.0, and the lab's real table up to twice as long.
None of the daemon's functions had over 6% of the profile.

Times here are from one virtual machine with 8 cores of family 26, where one program's runs differ by up to 1.6 times. Much of that
is the hypervisor: *transfer* spends 4 to 150 ms on clearing new pages, by whether the host has backed them. So small steps were judged by callgrind's
count of instructions, which the time outside the kernel follows at about 5.5 a nanosecond.

## What each change gained

| change, each including the last | *transfer*, millions of instructions | by the clock |
| --- | --- | --- |
| 0.1.0 | 1,512 | *transfer* 0.338 s, *unpacked* 0.542 s (medians of 5) |
| the start | 1,958 | 0.371 s, 0.599 s |
| `memcpy` where `std::ranges::copy` was a loop over bytes; one pass over the prefixes; a lead only where a label needs it; a series matched in one loop, also of identical attributes | 1,703 | 0.347 s, 0.353 s |
| a prefix inserted with one probe and two multiplications, its bucket loaded 30 ahead; no search for runs in new or shuffled input | 1,445 | 0.303 s, 0.333 s |
| a loop each for new, ordered and shuffled prefixes; usual attributes read and written with constant types | 1,358, with the route server's hooks | *transfer* 0.21 to 0.22 s beside 0.1.0's 0.30 to 0.31 s |

| change | before | after |
| --- | --- | --- |
| routes sent in the order of their first prefixes; an unused offer returns to use (timed together) | 240 daemons, real table, groups: cold start 118, the carrier's cut 8.1, its return 28.7, a heal 35.2 CPU s | 88, 7.8, 25.2, 29.6 |
| consecutive UPDATEs are searched as one run | 40 daemons, real table: 0.88 stretches, each with a hash look-up, for an UPDATE | 0.11 |
| a run resumes after a prefix with two origins | 60 daemons, realistic table: 3.1% of known prefixes were hashed singly | 1.9% |
| output pauses while changes pour in | *churn* 430,000 to 560,000 a second | 860,000 and 1,020,000; two later runs had 470,000 and 660,000, beside 0.1.0's 560,000 |
| a route that a filter only tagged is stored once | 600 daemons, real table: 33.8 MiB each | 29.7 MiB, and no time saved |

*Churn* had halved because replacements no longer waited for input, so every read of 64 KiB was followed by 36 writes.

A worklist was sorted by offer. Once offers have been reused that order is random in the table, for the sender and for the neighbor. Sorting every row a second time
more than doubled *independent*'s resend (0.34 s against 0.14 s), where a route's rows are scattered anyway. So only the routes are sorted, and only if most have one row.

## What failed

| idea | result |
| --- | --- |
| link-time optimization | 2% fewer instructions |
| inlining all of `UpdateWriter::announce` | *border*'s resend 0.182 s against 0.168 s |
| erasing unused offers only when no room of the wanted size is free | the arena grows without end, as a test showed: offers of one size get buried under others |

Not built: a path from the wire straight to a packed offer. It would save an estimated 5% of the instructions, would state the business rules twice, and is of no use behind a filter.

## Huge pages

| huge pages from a heap of | 2 MiB | 24 MiB | never |
| --- | --- | --- | --- |
| *transfer*, s (two medians of 3) | 0.295, 0.202 | 0.206, 0.222 | 0.217, 0.217 |
| its peak memory, MiB | 34.8, 35.7 | 34.3, 35.3 | 33.6, 33.6 |
| *border*'s failover, s | 0.47, 0.47 | 0.42, 0.47 | 0.47, 0.50 |

For one table they only cost memory, so they now begin at 48 MiB. But 600 daemons with the real table took about a tenth less with huge pages throughout (one run against two:
the carrier 39.9 CPU s against 46.6 and 53.0), for 1.7 MiB each. 0.1.0 has them, which is probably much of its lead there. Giving them to daemons with many offers was
left out: on [a crowded host](crowded-hosts.md#huge-pages) they have cost sessions, and that was not measured again.

## What is left

- **The real table.** Among 600 daemons an UPDATE costs over 2 µs in and out, against 1.3 µs in one router, since every turn begins with cold caches. A sixth of the carrier's cut
  is the offer store's look-ups, and the kernel has nearly a fifth. A route group there names about seven prefixes, and saves less than its definitions and references cost.
- **The realistic table in standard BGP.** Among 240 daemons, a carrier's return went from 0.80 to 0.67 µs an UPDATE. Of that the kernel has 0.16, matching UPDATEs and their labels 0.09,
  finding prefixes 0.12, and writing 0.06. Comparing whole runs with stored bytes could remove only the last three, or two fifths. The target needs five sixths, so it was not built.
- **Resends** take 15 to 30% longer than in 0.1.0, with huge pages or without. The worklist's second sort and the counts of each neighbor's backlog are new.
- **Idle time** is BFD's attempts at a neighbor that does not answer, and the keepalive each second that stands in for it.
- *Border* spends a quarter of its time in the kernel, mostly writing. The route server's writer threads could take that, but the exchange's hubs would then wait for starved threads.
