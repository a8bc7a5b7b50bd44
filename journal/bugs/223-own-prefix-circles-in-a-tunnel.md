# An own prefix's unused space circled with the provider over a tunnel

**Found by.** A model testing the set-ups that operators have.

**How it showed.** The provider was reached by `172.20.0.0/14 dev wg0`, and our /24 in it had no `unreachable` route.

**Cause.** Any route without a gateway to a neighbor counted as a link of ours.

**Fix.** A wide one does not if it is on a tunnel to a provider or peer (`exits.cpp`). Nor does it get a learned route refused any more, such as the neighbor's own block.

**Test.** `tests/system/kernel/test_own_prefix_circles_in_a_tunnel.py`.

**Cost.** None.
