# `show advertised` listed what a lagging neighbor was owed as if it held it

**Found by.** A model testing the operator's tools.

**How it showed.** A changed prefix was listed with a path that was never sent, and a withdrawn one was missing though
the neighbor still had it.

**Cause.** The listing printed the route that the neighbor should hold. The earlier one is not stored, which is what
bounds the cost of a slow reader.

**Fix.** Each prefix that the neighbor holds is listed, and a line that is out of date says so. A pending withdrawal has
no attributes, so a filter on attributes leaves it out. While a reload's new export rules are still being run for
that neighbor, the marks are incomplete, so the listing waits.

**Test.** `tests/system/operations/test_show_advertised_is_not_held.py`. As first written it asked for the earlier path;
it now asks for the marks. `test_endless_reloads.py` lists during a reload.

**Cost.** None measured.
