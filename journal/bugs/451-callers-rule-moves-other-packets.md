# The callers' rule made the host swallow a customer's packets

**Found by:** a model testing real daemons.

**How it showed:** With an address of a block, and the block's length, on the loopback, a reload that added a range ended all forwarding to a part of that block.

**Cause:** The first IPv4 rule splits Linux's local and main tables until the next boot. The local route then beats longer ones.

**Fix:** Kestrel does not add the host's first IPv4 rule while the local table has such a block.

**Cost:** On such a host, our routes can lock out a range's IPv4 callers again. `test_beside_a_block_on_the_loopback` is marked for that. A block that comes after the first rule still swallows its parts.

**Test:** `tests/system/kernel/test_callers_rule_moves_other_packets.py`.

**Two ways round that price** were tried with `ip` in a network namespace, and were not built into the daemon.

| way | result |
| --- | --- |
| No rule, but a route for BGP's own DSCP beside our dead end | Linux took the route, and a lookup with CS6 still ended at the dead end. If it had worked, anybody's packets with that mark would pass a blackhole too |
| The rule, and a `throw` in the local table for each longer route in the block | It works while the throws are there. Once they and the rule were removed, as at a stop, the host swallowed the part again, since the tables stay split |

So the daemon can protect these callers only by changing how the host forwards until its next boot. An operator who wants that can add any IPv4 rule.
