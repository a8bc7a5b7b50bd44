# FlowSpec

The aim was rules that Linux enforces with no other program, 10,000 of them within a second, and no cost for a router without them.
All figures come from `bench/flowspec`, on two cores of a machine with a load of about 500, so a packet's 7 µs vary by 1 µs.

## Where the code sits

Rules are few, so they have a `std::map` of their own, sorted as they apply. A neighbor is owed a set of matches, and gets their latest state when its socket
has room. A digest of what it holds spares repeats, also across an upgrade. None of this exists until the configuration or a `filter` needs it.

## The library

libnftables does not let its socket be handed over, and a table with `flags owner` dies with its socket. That left libnftnl. It is under the GPL, so it is not compiled in.

| libnftnl | `kestreld --check`, median of 300 in turn | idle anonymous memory, 5 starts |
| --- | --- | --- |
| before FlowSpec | 2.32 ms | 420 to 432 KiB |
| loaded at the start (by `LD_PRELOAD`) | 2.15 ms | 440 to 456 KiB |
| **loaded on first use** | 1.98 ms | 424 to 436 KiB |

The first row's program lay in another folder, so its time says only that nothing was added.

## The table's layout

A packet that meets rules one by one pays 88 ns for each. Sets of intervals would be quicker, but cannot say which of two overlapping rules comes first.
RFC 8955's order begins with the longer destination and then the longer source. So there is one hash map for each pair of lengths, asked in that order, and each pair of prefixes has a chain. The maps that need a source were later put behind a set of their destinations ([bug 1262](bugs/1262-one-neighbors-rules-slow-all-packets.md)).

| 10,000 rules | a packet without | with |
| --- | --- | --- |
| for as many destinations | 6.7 µs | 6.8 µs |
| for ports of one destination, in one chain | 6.5 µs | 885 µs |
| the same, **in branches of 16** | 6.6 µs | 8.5 µs |

A branch is guarded by the span that holds all its rules' values. That works because the RFC's order sorts by those values. It does nothing for rules made to overlap, which only
`max_filters` bounds. A change rewrites its whole chain, which takes 0.3 s for that one, against 20 ms for a short one. Most of those 20 ms are Linux validating the whole table.

A list of numbers becomes one range and its gaps, and not a set, since Linux finds a set by walking all of the table's. A rule has 4 KiB, hence the limit of 40 spans.

Tests run in a user namespace, where a transaction cannot exceed twice `net.core.wmem_max`. A larger change is cut between chains there. A single chain that is too long
has its last rules refused; otherwise one neighbor could have frozen the table, with its withdrawn rules in it.

After an upgrade, the first version read the counters and made the table again with those values. Under load, 3 runs of 20 lost a packet that came in between.
The rules are now written anew around the counters that are there.

Marking packets was not built, since an earlier trial found rewriting refused on the test machine. Everything that is used works on its Linux 7.3.

## Validation

The routes have a hash index and no trie. A rule's covering route is at most 33 or 129 lookups. What lies inside its destination is read once, and kept as masks of foreign prefixes that follow each change.
A watch is keyed by the rule's AS and not the covering route's, so a flapping cover starts no new reading. A host has no inside, and one walk serves all wide destinations that are waiting.

I expected looking up a /24's 510 inner prefixes to beat a walk always. With 10,000 such rules and a million arriving routes it was a quarter of all samples.

| a million routes arrive, and make 10,000 rules valid | settled, kernel included |
| --- | --- |
| no rules | 0.07 s |
| always look up | 1.27 s |
| **walk once the lookups have cost as much** | 0.64 s |

The first AS must be the neighbor's, except from a route server. Otherwise one customer could filter another's traffic by sending the other's path.

## Malformed rules

The first version left out a malformed rule and went on, since each rule has a length. But RFC 8955 §10 defers to RFC 7606 and RFC 4760, which allow only
resetting the session or giving up the family. A reset would let one bad rule take a neighbor's routes away again and again, so Kestrel gives up the family.

## Speed

These are the slowest of four runs of `python3 -m flowspec` in [the benchmarks](../bench/README.md), on two cores of a busy virtual machine with AMD EPYC processors.
Sending and forwarding a packet took about 7 µs without rules, and varied by 1 µs.

| 10,000 rules for | installed in | one more in | added to a packet |
| --- | --- | --- | --- |
| as many IPv4 destinations | 0.69 s | 30 ms | 1.0 µs |
| as many IPv6 destinations | 1.00 s | 42 ms | 0.8 µs |
| one destination, from sources of nine lengths | 0.47 s | 28 ms | 1.4 µs |
| as many ports of one destination | 0.59 s | 346 ms | 2.6 µs |

They take the daemon up to 27 MiB. Beside a million routes, a rule for a /16 is validated and installed in 0.1 s.
Rules that share both prefixes, and whose other components overlap, cost a packet about 90 ns each. Each length of destination in use costs every packet of its family up to two lookups, of about 0.2 µs each.
