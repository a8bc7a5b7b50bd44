# One entry without an AS number kept every departed member

**Found by:** a model testing the operator's tools.

**How it showed:** While the export had an entry whose `asnum` was null or 0, `kestrel-members` removed no member that left, and left out a new member that was given its address.

**Cause:** Such an entry was taken to be that of any member that seemed to have left, whatever else it said.

**Fix:** It keeps only a member whose address it has. One that does not say its addresses still keeps them all, unless it was there before they left, which `gaps.json` records.

**Test:** `test_an_entry_without_an_as_keeps_no_leaver` in `tests/system/test_member_mishaps.py`.

**Cost:** None.
