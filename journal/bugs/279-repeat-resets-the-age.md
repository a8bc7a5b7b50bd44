# An identical repeat of a route reset its age

**Found by:** a model testing the operator's tools. e131e18 has it too.

**How it showed:** Neighbors repeated their tables 16 times, and 55 routes got a new age and a line "new attributes". It took a neighbor that takes catalogs, and a customer of another make.

**Cause:** Once some prefixes of a page were cut into a catalog, each new offer in that page was stored in the labelled form, also for prefixes without a label. A route from before the cut had the plain form, so its repeat had another id.

**Fix:** An offer from a neighbor without catalogs is passed over if the one that it replaces is the same route in another form.

**Test:** `tests/system/operations/test_repeat_resets_the_age.py`.

**Cost:** One more look at the row, in such pages only.
