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

**Too narrow after that.** A model trying to break it found the prefix discarded again if a route that leads out lay anywhere in the block, or if
our other border router announced the block. Now the nearest wider route decides (`is_led_inward`). An internal neighbor's route for the block itself is passed over if
the host's has the better metric in the same table. Another AS's still counts, since the block may then not be ours. `tests/system/kernel/test_own_prefix_discards_again.py` has the cases.
See also [211](211-own-prefix-stays-unreachable.md).

**A block that is a `dev` route** was left out at first, since nothing says who answers on that link. It now leads inward. On an Ethernet only an address's owner answers, as in a connected subnet, and
a provider that routes the prefix to us over that link does not stand in for it by proxy ARP (the last test of `test_own_prefix_left_out_loops.py`). It still leads out on `lo`, on a tunnel that also
leads to a provider, a peer or the default, and on the link of a default without a gateway. What is left is the doubt that any unknown gateway has: it may be a provider that we have no session with there.

An internal neighbor's route for a block that the host has in an earlier table does keep the `unreachable` route, but Linux never comes to it. `test_own_prefix_discards_again.py` has all of these.
