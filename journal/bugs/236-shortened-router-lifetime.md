# A router advertisement that shortened a lifetime was missed

**Found by.** A model testing the fixes of the kernel's table. It is the rest of [237](237-expired-route.md).

**How it showed.** A default's lifetime went from 1800 s to 3 s. Linux moved to the spare default at its end, and learned routes kept the old gateway for 26 s.

**Cause.** Linux reports no change of lifetime, so the next listing was still planned for the old end.

**Fix.** While a route has a lifetime, Linux is asked each second for its way to two addresses of that prefix, and the answer has the time that is left. An earlier end brings the listing forward.
A route that Linux does not pick for either address, as behind a learned one, or that is cut to about a second, is still followed only at its collection.

**Test.** `tests/system/kernel/test_shortened_router_lifetime.py`.

**Cost.** Two lookups a second for each of up to 64 such prefixes. They take no lock and walk no table.

**Second fix.** The lookups could not see a route behind a learned one, and are deleted. Each second, a background thread lists just the IPv6 routes of the protocols that have lifetimes.
A route that it finds already expired is followed 3 s later. The cost is that Linux walks its IPv6 table each second, on hosts that have such a route.
