# The table

## The problem

A daemon of the exchange has 27 MiB for 900,000 prefixes, each offered by about four neighbors. One
router alone must hold 40 Internet-shaped feeds. The starting design had timed two layouts in a
prototype. *Columns*, an array of attribute ids for each neighbor, were fast everywhere but too large
for the exchange. *Interned rows* were small, but twice as slow on Internet-shaped tables, since every
change hashes a row.

## The idea

Keep the sharing of rows, and drop the interning. Prefixes get ids in the order first seen, so a group
that travels together sits in one or two pages of 64. Let a row belong to its page, and be any subset
of it. Then:

- an UPDATE becomes a few masks. If a mask covers its row, the row changes in place, with no hashing;
- if it covers part, the row is copied. That can happen at most once for each prefix, so the worst
  case is columns plus a constant;
- merging is local to a page, and can wait for a quiet moment;
- the delivery bits go into the row too, as masks over neighbors. Marking a change for 40 neighbors
  is one store, and a prefix's id is free exactly when it has no row.

Three other shapes were dropped on paper. Rows as runs of consecutive ids fall apart when a second feed
interleaves them. Rows with member lists cost 8 bytes a prefix. Delivery bitmaps for each neighbor
are tidier, but one scattered change touches a cache line for each of them.

## Both ways, on real daemons

[experiments/columns.patch](experiments/columns.patch) turns commit `f61380d` into columns. It keeps
what is fair to keep: one decision for prefixes with equal offers, and delivery bits only as wide as
the neighbors need. It still makes output plans with one entry a prefix, which a design made for
columns might avoid.

24 daemons x 900,000 prefixes; ranges of three alternating runs on a busy 32-core machine, so trust CPU
and memory more than time. *Tidy* has 40 prefixes a set. *Internet* has 6.5, heavy-tailed, and a fifth IPv6.

| | tidy: rows | columns | Internet: rows | columns |
| --- | --- | --- | --- | --- |
| cold start, CPU s | **4.4 to 4.8** | 9.1 to 10.0 | **13.4 to 13.8** | 17.0 to 19.4 |
| reset of the carrier, CPU s | **0.4** | 1.3 to 1.5 | **1.3 to 1.5** | 2.1 to 3.0 |
| its return, CPU s | **0.8 to 1.0** | 2.2 to 3.7 | **3.6 to 4.4** | 5.2 to 6.5 |
| median MiB a daemon | **20** | 33 | **47** | 56 |

Then single runs with 30 s of churn first: 900,000 prefixes withdrawn and announced again in slices of
2,000 that cut across the sets.

| | tidy: rows | columns | Internet: rows | columns |
| --- | --- | --- | --- | --- |
| the whole run, CPU s | 162 | **130** | **111** | 184 |
| peak MiB, all daemons | **731** | 1,034 | **1,505** | 1,700 |
| reset of the carrier afterwards, CPU s | **0.5** | 1.5 | **1.7** | 2.6 |
| its return, CPU s | **1.2** | 2.5 | **4.7** | 6.6 |

And *border*, where four feeds group the prefixes differently, so rows share least:

| | rows | columns |
| --- | --- | --- |
| load / resend / failover, s | 2.12 / 0.11 / 0.49 | 2.36 / 0.31 / 0.54 |
| peak MiB | 103 | 100 |

Rows win or draw everywhere but one cell, and only they fit the exchange. Churn that cuts across sets
is their weak spot: they swell by half while it lasts. They merge again, and the next cut costs about
what it did when fresh.

## The prefix index

With rows this cheap, finding a prefix's id was half of a cold start. The first index was linear
probing over words of a 25-bit id and a 7-bit tag. With 200 daemons, the cold start took:

| step | CPU s |
| --- | --- |
| linear probing, doubling | 47.7 |
| a cache line for a bucket, searched with SSE2; growing fourfold while small | 46.4 |
| tags of 12 bits, which shrink only as ids pass a million | 33.4 |

These are single runs under varying load; the profile is the better evidence. The guess was that
mispredicted probes were the cost, and the bucket hardly helped. Annotating the look-up showed that half
of it went on reading keys: with 11 entries in a bucket, a 7-bit tag matches falsely 9% of the time, and
each match is two cache misses that no prefetch had covered.

One trap: g++ 12 deletes a call to a function whose only effect is `__builtin_prefetch`. Hence
`prefetch_line`.

Dead prefixes keep their ids until they are a fifth of the table, and then until others need them or
25 s have passed. A member that returns finds its groups where they were, and a cut pays for no hash
deletions. Without the second condition [a partition broke promise 2](exchange.md#freeing-ids-broke-promise-2).

Unused offers wait too. Erasing one from its index was about 5% of a partition's profile, so they are chained
through their own first word, and each new offer erases two. A list beside them, which let a returning route
find its offer again, was tried first: its growth touched fresh huge pages in mid-repair, and clearing those
went from 3% of the profile to 5 or 6%. The chain's first version left a flapping route's unused twins under one
hash, which took quadratic time (6 s for 100,000 routes); a twin now leaves the index when it is met.

## Finding runs

Prefixes mostly arrive in runs of consecutive ids, so only a run's first is hashed. But a withdrawal holds
dozens of runs, and only the end of one says where the next begins. Each cost three misses in a row, and
after one short run the rest of the message was hashed prefix by prefix. That was a quarter to a third of
a repair's profile. The input is now cut into stretches of 384 bytes, which take each step together; the
same functions then came to 22% of a partition's, much of it plain comparing, which now takes four
prefixes at a time. Shuffled feeds, which have no runs, gained nothing.

| also tried | result |
| --- | --- |
| keep each offer's hash, so that freeing it reads one line | 0.5% of the profile, for 4 bytes an offer |
| leave a quartet at its first odd prefix, with no branch for each | 1% of the profile |
| prefetch only the two lines of a wide row that a losing offer needs | *wide* took 0.90 to 1.02 s against 0.75 to 0.83 |
