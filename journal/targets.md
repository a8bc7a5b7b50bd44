# Targets behind the manual's figures

The manual gives figures, and this page what they were meant to be. The targets of a whole mesh are with [its runs](version-0.2/exchange.md).

| what | target | outcome |
| --- | --- | --- |
| [route server](../docs/benchmarks-route-server.md): 600 clients load; the biggest drops | 20 times better than the best peer | met: 55; 36, against FRR alone |
| its peak memory | 2 times | met: at least 5.1 |
| 700 equal clients; 700 uniform ones | 8 times | met: 122; 31 |
| 600 filtered clients | 10 times, and at most twice the load without filters | met: over 200, and 1.07 |
| a reload of every list | 1 s, with no late keepalive | met: 0.5 s. The worst run met each of these too |
| [each optional feature](../docs/benchmarks-features.md) | half of BIRD's time | met wherever the table's size matters, except in filling the kernel. Missed for single changes other than `withdraw`, and for a query, where half of BIRD's time is below the machine's floor; and narrowly for a reload |
| [a cut link](../docs/links.md#a-cut-of-3-s): packets take the backup | 1 s with a Kestrel, and 2 s without BFD | met: at worst 0.60 and 1.79 s. Missed while other programs keep the kernel busy |
| they are back after the cut | 3 s | met, at worst 2.67 s, with the same exception |
| [blips on an only link](../docs/links.md#blips-on-an-only-link) | lose the blips and 12 s more; without BFD, no more than BIRD | met: 2.3 s more at worst, and level with BIRD within 0.1 s |
| [false suspicions](../docs/links.md#false-suspicions) at 1% loss | none in an hour | met: none in 21.5 link-hours |
