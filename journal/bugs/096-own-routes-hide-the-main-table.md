# With a table of its own, `unreachable` routes hid main's

**Found by.** A model testing the set-ups that operators of other daemons have.

**How it showed.** `default_route = true` cut the router off, and a prefix that was announced because main had it was dropped.

**Cause.** The worst metric yields only within one table.

**Fix.** An own prefix is written as `throw` while a table that the rules consult after ours has a route within it. Leaving it out
would have let a learned covering route take its packets.

**Test.** `tests/system/field/test_own_routes_hide_the_main_table.py`.

**Cost.** The unused space of such a prefix follows the later table, and so perhaps its default route.

**Failed attempts.** At first each notification scanned all the host's routes: 1.54 s of processor time for 100 changes beside 40,000
routes, against 0.014 s before. The view now keeps an index of the routes behind our table, and a like run took 0.03 s.

A rule that leads only some packets into our table, by `iif`, `from` or a mark, now puts it ahead of main too.

**Second fix.** The single `throw` routes of [232](232-throw-opens-own-prefix.md) now serve every later table, which deletes a special case. The own prefix stays `unreachable`, so its unused space cannot circle.
It still throws as a whole if it is the default, if the later table has just that prefix, or if the later tables have over 256 prefixes. Only in the last case can anything circle.
The test is in `tests/system/kernel/test_discard_unused.py`.
