# An `unreachable` route hid a later table that a rule picks by source

**Found by.** A model testing the set-ups that operators have.

**How it showed.** With `default_route = true`, or an own prefix, a management address with a table of its own reached nothing beyond main.

**Cause.** Rules that ask for more than a destination were dropped unless they named our table, so that table was never read. It is the rest of [96](096-own-routes-hide-the-main-table.md).

**Fix.** Such a rule counts if it comes after one for our table, and only to make the route a `throw`. It plays no part in next hops, nor in the exemptions of ranges, which would hide main's routes from all other packets.

**Test.** `tests/system/kernel/test_unreachable_hides_source_table.py`.

**Cost.** Those tables are read too, and a change of such a rule starts a listing.
