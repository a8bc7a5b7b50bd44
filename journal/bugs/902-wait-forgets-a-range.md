# `wait established` forgot a range that had lost every session

**Found by:** a model testing the operator's tools. These are the variants that the fix of bug 862 missed.

**How it showed:** `wait established && confirm` succeeded with no session up, 120 s after a reload had given a range a wrong password. After a mistyped range, it did so at once if a second reload or an upgrade came first.

**Cause:** A caller whose session was only reset stayed a neighbor, so its range was not awaited, and absent callers are forgotten after 120 s. Each reload also began the list of awaited ranges anew, and an upgrade did not hand it over.

**Fix:** A range is awaited from the reload that ends its last session until it has one, or is removed or disabled. If a reload removes it and adds other ranges, those are awaited in its place.

**Broken by the first version:** A model testing it moved the lost caller to another entry, or disabled it, and every later wait failed. The roster now remembers which callers were cut off, and awaits nothing once each is back, disabled or listed by address.
A second model then found that the callers of a range that was retired outright stayed on that list. They now join it only if a range is awaited for them.

**Still open:** A third model retired one of two cut-off ranges in a later reload. Its callers stay on the list, so the other range is awaited even once its own callers are disabled. That is new since 350067ea, has a marked test, and no fix was tried.
The fix stays, since this wait fails where the old one confirmed a typo.

**Test:** `tests/system/operations/test_wait_overlooks_a_range.py`. Four new cases failed before the fix, and three more with its first version. The password's case checks that the range is awaited, and does not sit out the 120 s; the finder's script does.

**Cost:** A range whose callers never return now fails every later wait, as a listed neighbor that is down does.
