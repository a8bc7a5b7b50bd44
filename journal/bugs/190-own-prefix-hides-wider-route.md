# An own prefix hid the host's wider route

**Found by.** A model testing the kernel's table.

**How it showed.** The host routed a /22 to the core, and we also announced one of its /24s. Every packet that it drew was
refused.

**Cause.** Only a connected subnet kept an own prefix's `unreachable` route out.

**Fix.** A wider route of the host does too, unless it leads where the default does, or to a provider or peer. Routes shorter than
/8, or /16 in IPv6, count as defaults. An own blackhole request is still written.

**Test.** `tests/system/kernel/test_own_prefix_hides_wider_route.py`.

**Cost.** The host's routes are scanned at each change. With over 50,000 of them, which is another daemon's Internet table, none
counts.

**Broken by the first attempt.** A model trying to break it had unused space circle with the provider in five ways: by a nearer learned or static route that leads out, by the provider's
address of the other family (also for [189](189-own-prefix-takes-neighbor.md)), and by a learned default in a table of our own. In any doubt the `unreachable` route now stays. So it does under a
route without a gateway, or of a later table. `tests/system/kernel/test_own_prefix_left_out_loops.py` has them.
