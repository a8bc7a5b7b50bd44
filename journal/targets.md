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
| [a provider fails](../docs/forwarding.md#traffic-lost-when-a-provider-fails), with a backup | 100 ms, and a twentieth of other makes | met: 15 ms at worst |
| [the first install](../docs/forwarding.md#the-first-install) | 1.3 times a bare writer | met: 1.19 at worst |
| [a distant failure](../docs/forwarding.md#traffic-lost-after-a-distant-failure): routes that move; that are dropped; a real table | 1.0; 1.2; 2.0 s | met: 0.40; 0.82; 0.42 s. **Missed** when the router at the cut has `[fib]` too: 1.35; 1.89 s |
| a provider of another make withdraws its table | 1.0 s | met: 0.13 s |
| examples/isp: a transit is cut, with BFD; without | 1.5; 2.5 s | **missed** with BFD: up to 2.26 s. Met without: up to 1.66 s, but measured with 60,000 routes only |
| a transit is drained | no packet lost | met |
| [the forwarding lab](../docs/forwarding.md#the-lab), longest outage | 2 s | met with 3,000 prefixes, and **missed** with 10,000: 3.3 s |
