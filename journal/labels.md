# Labels: the table's second level

## The problem

On the realistic table a daemon had 160,000 rows for 150 to 600 routing outcomes, since every attribute set was an
offer of its own. A carrier's reset among 600 daemons took 41 to 54 CPU s, and a daemon 42 MiB.

## The options

**Rows over blocks of 64 sets** was the proposal. Its prototype never split or merged a set, and had no prefix with two
origins. The realistic table has 18,000 of those, and nearly each has an outcome of its own. So that layout would have about
2,400 + 18,000 rows. It would also need sets that split under churn and filters, and a new meaning of a prefix's id in the kernel's
table, the monitors and the commands.

**Rows over pages of 64 prefixes, with the communities taken out of the offer,** has 14,400 + up to 18,000. That is at most 1.6 times
as many, and nothing ever splits but a row, which already splits and merges. This was built, and the first was not. Daemons have
19,000 to 27,000 rows, and 300 to 1,200 offers.

So the comparison is by counting, not by running both. Without second origins, the first would have a sixth of the rows.

## Choices inside it

- **When a prefix gets a label.** Always, at first sight, would make a router on real feeds store and compare labels that no
  other feed shares, and would send one UPDATE for each prefix where a set had arrived scattered. So a label needs
  evidence: consecutive UPDATEs that differ only in communities, a definition, or our own configuration.
- **One form.** The table has an offer's labelled form wherever the prefix allows it, also when the label comes later. Otherwise
  a refresh would look like a change.
- **Filters** that touch communities run once for each label, and their result is factored again. So a member that tags routes
  pays for each set on import, and its table and its neighbors do not.
- **A label never changes** while its prefix has an id. An origin that changes a prefix's communities for good makes it an
  ordinary offer, at the old cost.

## What each part gained

600 daemons, the realistic table, 8 cores, CPU s until clean. Runs were on different machines of one kind, which differ by up to 1.5 times.

| | cold start | carrier | its return | 10% member | MiB a daemon |
| --- | --- | --- | --- | --- | --- |
| 10b4496 | 436 | 41 | 97 | 22 | 42.2 |
| labels, and UPDATEs recognized without decoding | 384 to 437 | 29 to 32 | 53 to 67 | 23 to 42 | 17.4 |
| and the hold [by volume](schedule.md#the-hold-without-storms) | 410 | 34 | | 15 | 17.5 |
| [route groups](route-groups.md) | 210 to 267 | 7.8 to 9.6 | 13 to 27 | 2.8 to 6.0 | 18.6 |

Labels and the recognition of UPDATEs were built together, and not timed apart. [The benchmarks](version-0.2/exchange.md)
have the alternating runs.

Groups recover. Among 100 daemons, three resets of the carrier took 1.5, 2.7 and 1.9 CPU s when fresh. After 36,000 changes, which is an
hour's at 10 a second, a partition and a heal, they took 1.6, 1.4 and 1.5.

## Why standard BGP gained so little

The aim was 6 times for the carrier, and bare TCP needs 1.6 to 2.4 CPU s for the fewest bytes, on other machines. The estimate was
250 ns for an UPDATE in and out; it is 1.1 µs. Of 28.6 CPU s the kernel has 5.9, finding prefixes about 4.5, framing and matching
UPDATEs and their labels 4, rows and tidying 4.5, and encoding 3. No function has over 4%.

The prototype's three `memcmp`s for an UPDATE rely on a set's prefixes lying in wire form and in one order at every router. Here
prefixes lie in cells and in the order first seen, so each set still takes several short loops, whose ends the processor cannot predict.
[A later round](standard-bgp.md) shortened those loops. Comparing whole runs of UPDATEs with stored bytes has not been tried.

## What gained nothing

With route groups, each measured on three or four machines, before and after:

| | result |
| --- | --- |
| [a page's first rows inside the page](experiments/rows-inside-the-page.patch) | the carrier took 6.1 to 10.7 CPU s with it, and 5.7 to 10.5 without |
| link-time optimization with `-march=x86-64-v3` | faster on one machine of six, slower on the others |
| huge pages (one machine) | 8.4 CPU s against 7.8 to 9.2, for 1.5 MiB |
| slices of 32,768 rows in place of 2,048 (one machine) | 8.4 either way, within the noise |

The hottest instructions are the prefetches themselves, so a repair seems bound by how many lines a core can have on their way. The
machines have no counters with which to confirm that.

## Memory

Computed for a router with three neighbors, of 18.1 MiB measured: the hash index 5.0, prefixes 4.4, labels 2.8, pages and rows
3.1, definitions and pending marks 0.8. Reaching 14 needs an index of 3 bytes a prefix and prefixes without padding.
