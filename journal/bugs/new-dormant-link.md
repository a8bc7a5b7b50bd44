# A dormant link lost its routes, though Linux forwards there

**Found by.** A model testing the set-ups that operators have.

**How it showed.** While a link was `DORMANT`, as during 802.1X authentication, its sessions stayed up and none of their next hops resolved.

**Cause.** A link had to be both `IFF_RUNNING` and `IFF_LOWER_UP`. Linux's `fib_netdev_event()` gives a link up only when it is neither.

**Fix.** A link that is dormant or under test needs only its carrier.

**Test.** `tests/system/field/test_dormant_link.py`.

**Not tried.** Linux's own test, either flag, looks simpler. But the flags also differ for a moment after each change of carrier, until Linux's link watch has run.
We would then take a link for working before Linux has revived its routes.
