# An own prefix discarded a neighbor's address

**Found by.** A model testing the kernel's table.

**How it showed.** A multihop neighbor behind the host's default route lay in a prefix that we originate, or in our own blackhole
request. Its session expired.

**Cause.** `OwnLinks` protected a neighbor from own prefixes only if more than a default route led to it.

**Fix.** An own prefix of just the neighbor's address is never written. A wider one is left out if the neighbor is external, is in
no subnet of ours, and the default leads to no provider or peer.

**Test.** `tests/system/kernel/test_own_prefix_takes_neighbor.py`.

**Cost.** While such a neighbor had only the default, the prefix's unused space followed it too. [Exemptions](222-own-prefix-takes-internal-neighbor.md) have since replaced that rule.

**Failed attempts.** Leaving the route out for every neighbor without a way was not built. An aggregate would then circle with the
provider whenever an inner router or a customer's link is down.
