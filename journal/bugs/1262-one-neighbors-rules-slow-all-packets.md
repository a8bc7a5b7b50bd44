# One neighbor's FlowSpec rules slow all packets (1262)

**Fixed,** before any release had it.

**Found by:** sending 1,000 IPv6 rules, the default `max_filters`, with 77 lengths of destination and 13 of source, and timing packets for an unrelated address.

**How it shows:** Sending and forwarding a packet took 282 µs, against 14 µs without rules. Any customer with an IPv6 prefix could send such rules.

**Cause:** Each pair of lengths has a hash map, and every packet asked them all.

**Fix:** The maps of one destination length that need a source are behind a set of their destinations. The same packets take 26 µs, against 13 µs without rules.

**Not tried:** A verdict map in place of the set. Linux checks a table by following every jump, so its cost could grow with the square of the rules.

**Left:** Each length of destination still costs up to two lookups.

**Test:** `test_sources_of_many_lengths_cost_other_destinations_one_lookup`.
