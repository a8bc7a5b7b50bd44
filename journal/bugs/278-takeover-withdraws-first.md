# With the baseline, a reload that began to originate a learned prefix first withdrew it

**Found by:** a model testing the operator's tools. e131e18 has it too.

**How it showed:** With `internet_baseline` and 10,000 own prefixes or more, neighbors got a withdrawal and then the own route. `plan` said "moved".

**Cause:** The new baseline rejected the learned route as our own prefix at once, and the own route was added in the originator's last pass.

**Fix:** While the originator is walking, the import walk lets it take over each page's learned prefixes first. Neither walk waits for the other, since both may hold withdrawals.

**Test:** `tests/system/operations/test_takeover_withdraws_first.py`.

**Cost:** While both walks run, each learned prefix is looked up in the new list.

**Left:** A reload that comes while an earlier one's list is still being applied can have the old gap. So can a prefix that leaves the list, if its withdrawal is ahead of the import walk; that was not tested.
