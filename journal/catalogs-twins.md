# Catalogs: what twins cost

## The problem

Only 2% of the realistic table's prefixes have a second origin, and those 18,000 *twins* were four fifths of a repair.

All figures are CPU seconds until clean, for 600 routers in 400 members on 8 cores, with the realistic table, churn and
`--reset --brief --seed 77`. Each is one run, unless it is a range. Repeats differ by 15 to 20%, so only larger steps show in the totals.
A heal also costs more the later it comes, since more sessions have closed: one build took 51 after 10.1 s and 59 after 11.5 s.

| | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- |
| catalogs, at first | 4.8 to 6.3 | 4.0 to 4.8 | 35 to 42 | 51 to 59 |
| the same without `--multi-origin` | 1.2 | 0.42 | 6.5 | 15 |
| the prototype of catalogs, with twins; without | 1.5; 0.43 | 0.93; 0.17 | 5.6; 1.1 | 8.3; 2.0 |
| **the floor:** the daemon without twins, plus what they cost the prototype | 2.3 | 1.2 | 11 | 21 |

## Two designs

**Contests** are the prototype's way. A twin stays in the sets of each catalog that lists it, and the catalogs' winners compete for it.
An offer that loses touches no twin. But when the winning catalog changes, the twin's output state has to move from one bundle to
another, and observers must hear of one replacement. The prototype has neither holds with deadlines nor observers.
The decision's files are in [experiments/contests](experiments/contests/). They are the last state of a design that was never committed whole, and do not build.

**Annexes** route each twin in an ordinary row, in pages that hold nothing else.

| | cold start | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- | --- |
| contests, decided after each read | 197 | 6.6 | 6.4 | 73 | 63 |
| contests, batched and prefetched once a turn | 215 | 8.4 to 9.4 | 6.5 to 6.9 | 41 | 45 |
| annexes, as expected | | 2.5 | 1.6 | 17 | 36 |
| annexes, as built | 192 | 4.8 to 6.3 | 4.0 to 4.8 | 40 | 57 |

Contests took 18,000 instructions for a record. Annexes were kept: they are quicker in cuts, and MED, loose offers and output need no second
logic. But the estimate for them, which came from the old daemon with one prefix for each set of origins, was wrong by a factor of two.

## Where the time goes

Counts for one daemon, with annexes as built:

| | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- |
| turns, about 25 a second of them for churn | 62 | 47 | 97 | 230 |
| ANNOUNCE; WITHDRAW records | 591; 304 | 746; 174 | 5,764; 3,157 | 8,416; 1,068 |
| of those, records that touch a catalog's sets | 274 | 112 | 1,961 | 3,106 |
| heads | 590 | 746 | 5,697 | 8,079 |
| twins named in records | 3,648 | 2,385 | 36,307 | 57,816 |
| offers stored in rows | 3,166 | 2,214 | 32,077 | 50,262 |
| changes of route: in rows; in bundles | 1,692; 150 | 936; 78 | 22,467; 1,458 | 19,957; 1,316 |
| rows that output scanned; announcements that it tried | 17,421; 600 | 12,217; 376 | 183,703; 6,540 | 398,429; 21,219 |

- **Twins do not travel together.** Their second origins are drawn at random, so nearly each has a pair of catalogs to itself.
  They are 2% of the prefixes and over 90% of the changes.
- **A twin's repair is another origin's announcement.** When one member dies, hundreds of others must each send a record through the mesh.
  The prototype sends as many.
- **Every turn starts with cold caches.** A load that another waits for takes about 200 ns, and one that is prefetched still 15.
  The machines have no counters for misses, so they were found as single instructions with many samples.

## What each step gained

Milliseconds of all daemons in the profile of a partition, before and after.

| step | functions | before | after |
| --- | --- | --- | --- |
| a page knows its dirty rows, and annex and bundle pages have adjacent ids | output's scans | 3,100 | 940 |
| a twin's id lies beside its homes, and is prefetched | storing offers in rows | 3,500 | 1,300 |
| one sorted list of twins for each catalog, in place of two sets and a list | finding a record's twins | 3,400 | 1,850 |
| the lab's tracker packs its log, and keeps exceptions in a map | it, and all page faults | 2,000 | 1,100 to 1,200 |
| questions and answers are read in batches, with their rows prefetched | asking | 4,900 | 2,800 |
| whether a catalog has tails is kept beside it | taking an ANNOUNCE | 1,060 | not profiled again |
| a batch of holds keeps places, not pages | the pacer | not measured apart | |

| | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- |
| annexes as built, two runs | 5.1, 5.9 | 4.1, 4.2 | 42, 35 | 59, 51 |
| the first three steps | 3.7 | 3.9 | 32 | 44 |
| asking, which came next, with the tracker's and the pacer's steps | 5.3 | 5.6 | 44 | 58 |
| and questions in batches | 4.5 | 3.5 | 43 | 58 |
| all steps, and what else had changed by then; with the profiler, and before the step for tails | 6.0 | 4.1 | 45 | 46 |
| all steps; three runs without the profiler | 3.5, 3.9, 4.2 | 2.5, 4.6, 4.6 | 27, 35, 38 | 47, 45, 50 |
| their median against the floor | 1.7 times | 3.8 | 3.2 | 2.2 |

Asking added about 8 s of work to the partition, and took an eighth off its records of routes. So the later steps only won back what it cost.
With asking, the member's cut lasted 1.0 to 1.1 s in three runs of seven, and 0.3 to 0.6 s in the others. That looks like a question
that runs out of patience, but the cause was not found. The two figures of 4.6 are from such runs, and have more churn in them.

## Wrong guesses, and what is left

- **Sorting twins so that rows merge.** Rows already spare 12% of the work. Even with one row for each pair of origins there would be 12,000.
- **Judging each head only once.** Decoding, judging and interning heads are about 6% of a member's cut.
- **Deciding twins once a turn.** A turn has one read on average, so there is little to collapse. It was not built.

No function now has more than 5% of a repair, and the kernel has a fifth to a third. What remains is the number of twins' changes, times the
dozen cache lines that each needs in import, the observers, holds and output. Tuning will not close that distance.
Huge pages seemed to give 15 to 30%, for 1.8 MiB a daemon. Beyond that, twins must stop being visited one by one. A first step would be to ask about
the bundle that has a twin's route, so that routers further up touch one row for a catalog.

## A second look, at 7794685

**Is it instructions, or memory?** All three of those and branches, in like shares. Under `callgrind`, a daemon with four or five sessions runs about 220 million instructions from a partition to its
heal, with about 1.2 million wrong guesses of a branch and 0.8 million misses of a cache of 256 KiB. A twin that changes its route takes about 4,300 instructions in all stages, and a record about 4,500.

**Is it exploration?** Little of it. For one daemon of 600, in 150 members:

| | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- |
| twins named in the records that it sent | 8,700 | 4,200 | 38,100 | 46,400 |
| the floor: once for each twin and session on which anything changed | 8,000 | 3,300 | 26,500 | 30,600 |
| turns | 46 | 48 | 150 | 148 |

A turn costs about 105 µs whatever it reads, half of it in the kernel. In a cut that is half of the time, and half of those turns are the churn's.
So no rule for output can gain more than a third, and [the churn](good-news.md) was the one place with a cheap gain.

Each build below ran on a share of the daemons of one mesh. A daemon's samples were compared with its own in a run with one build, which resolves about 3%.

| processor time, against 1 | cuts | churn alone | partition | heal | cold start | |
| --- | --- | --- | --- | --- | --- | --- |
| link-time optimization, more inlining and `-march=native` | 0.95 to 0.99 | | 0.97 | 0.99 | 1.02 | no |
| the 687 hottest functions side by side | 1.03 | 0.99 | | | 0.99 | no |
| huge pages for the heap | 0.94 to 0.98 | 0.97 | 0.97 | 0.98 | 1.06 to 1.14 | no |
| no randomized addresses, so that daemons share the branch predictor's state | 0.91 to 0.97 | 0.93 | 0.98 | 0.98 | 0.98 | no: it would help only a test bed |
| the last three together | 0.92 | 0.91 | | | 1.09 | |
| output skips a change that concerns no neighbor | 1.01 | 0.99 | 0.97 | 0.99 | 0.99 | kept |
| that, walks skip blank pages, and a turn allocates no callbacks | 0.98 | 1.00 | 0.97 | 1.00 | 1.00 | kept, though within noise |

So the 15 to 30% that huge pages once seemed to give was the machine's noise.

**Receipts** ([the patch](experiments/receipts.patch)) held a neighbor's announcements until it had said that it had read the last 30 records, so that more would collapse in the sender.
A partition then had 5.5 million records against 5.9 to 6.1, and a heal 6.4 against 4.8 to 6.4, in no less time. Senders are as starved as receivers, and seldom get two rounds ahead.

**What would be needed.** Twins cost nothing only if a neighbor can work out, from the routes of the two catalogs and our ranking of them, which one we have installed. That puts routes
that are not installed on the wire, which promise 4 rules out as it stands. It was not built.
