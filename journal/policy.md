# Policy: the language, the look-ups, and judging again

Times were taken on a 32-core AMD EPYC virtual machine that was busy with other work, so they vary
by 30% and more from run to run. The options in one table were timed within minutes of each other.

## The language

Rules are TOML tables, not a language of their own: one parser, one kind of error message, and a
filter whose inputs are known without analysing a program. That last point is what lets rules run
once for a group of prefixes, and what makes the shortcuts below provable. The price is no loops,
functions or arithmetic.

AS paths are matched by patterns of whole numbers, not by regular expressions. Nobody has to know
what `_` means, and matching takes at most pattern length times path length.

An undecided route is accepted, since `relationship` has already made the session safe. People who
are used to an implicit deny would write an allow rule and stop, and so accept everything. That
shape is an error in the file.

## Looking a prefix up

A prefix list and origin validation ask the same question: which entries contain this prefix? A feed
groups prefixes by attributes, so they arrive scattered over the address space, and a cache miss
costs about 100 ns here.

`build/bench/policy-bench` classifies 1,062,046 real prefixes in random order against a list of
500,000 of them and 700,000 RPKI records. Nanoseconds a prefix in the best run, and in brackets
the worst seen:

| | list | RPKI | both, and the baseline |
| --- | --- | --- | --- |
| 1. sorted entries with ancestor links, and a directory slot for each entry | 181 (295) | 231 (364) | 431 (844) |
| 2. a directory over every eighth entry's address, small enough to stay cached | 114 (132) | 127 (152) | 392 (606) |
| 3. and a bitmap of all IPv4 prefixes up to /24, for large lists | 36 (86) | 127 (267) | 347 (616) |
| 4. and prefetching level by level, for six prefixes at a time | 36 (39) | 77 (81) | 116 (125) |

The first is kept in `experiments/covering-index/`. It was expected to take 50 ns. But real prefixes
crowd into few slots, so the search within a slot missed the cache several times in a row.

Row 3 held the surprise: in one run the parts took 188 ns and the whole 347. Apparently a short loop lets the
processor overlap the misses of successive prefixes, and a longer one does not. So the overlap is now
asked for. Six is the size of an average UPDATE.

Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) took row 3 from 616 to 585 ns, and an early
form of row 4 from 175 to 129. That is within the noise of a whole run, so they are not used.

The aim was tens of nanoseconds. Each test alone meets it, and all three together do not.

## Judging again

Import keeps what it received, so a change of policy can run every stored route through the filter
again. With four full feeds that is 3.6 million routes, and it would happen at every RPKI update.
Yet most changes can affect only a few routes, and a cheap test finds them:

| change | routes judged again |
| --- | --- |
| a list's contents | those whose prefix is in one version and not in the other |
| RPKI records | those within a record that came or went |
| a rule edited, added or removed | those that meet one chosen condition of that rule |
| a rule with no such condition, or a second change while the first still waits | all |

A missed route would be a silently wrong answer. `rule_changes_test.cpp` makes random edits and
checks that every route left out is judged alike; it fails if earlier rules' rewriting of paths and
communities is ignored.

`kestrel-bench filtered`, seeds 1 and 2, in seconds. Its reload exchanges 50,000 of the list's
entries. For the last two rows the benchmark was patched to edit a rule in the same reload.

| | load | reload |
| --- | --- | --- |
| row 3 above, judging everything again | 5.57, 4.68 | 2.86, 2.58 |
| row 4, judging only affected routes | 3.84, 3.78 | 1.21, 0.86 |
| the same, and a rule on path length edited | 3.93, 2.90 | 1.77, 1.59 |
| the same, and a rule on RPKI state edited, so that all are judged | 3.17, 3.51 | 2.16, 2.12 |

Side by side in a further run, Kestrel took 3.71 and 1.43 s, and BIRD 2.19 took 76.6 and 23.1 s. BIRD's
reload has also taken 18.6 s, and against that the last row misses the aim of ten times faster.

Export policy takes no such shortcut: after a change it compares every installed route.

## RPKI

Each connection to a cache starts by fetching everything, rather than resuming by serial number. A
cache that has restarted has a new session ID, and RFC 8210 then has the router flush its records,
which would let invalid routes in until the transfer ends. Indexing 700,000 records takes 43 ms, on a
thread that lives only that long, and a transfer that changes nothing publishes nothing.

## What testing found

- toml++ 3.3 aborts on a lone `[`, overflows the stack on a key of 200,000 parts, and has undefined
  behaviour on an accented letter outside quotes. A reload of such a file would have ended the
  daemon. `src/config/toml.hpp` and `toml.cpp` close all three; 2.2 million fuzzed inputs then ran
  clean under the address and undefined-behaviour sanitizers.
- TTL security was set on a socket once it had been accepted. A distant caller that sent its OPEN and
  KEEPALIVE straight away had them queued by then, and got a session. The handshake's TTL is now
  checked as well.
