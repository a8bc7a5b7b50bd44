# A single ADD-PATH neighbor was slower in a group of its own

**Found by:** the benchmark `reflector --clients 1 --add-path`, before groups were released. It took up to 30% longer than without groups.

**Cause:** Each row was compared between the model and its only member. `Traits` and its calls of `audience` took about a tenth of the processor time.
To spare neighbors with a tag of their own that cost, the first with given rules for every route stayed out of groups for good. So where all clients had such a rule, each path was chosen and encoded twice.

**Fix:** Every recipient begins alone, and founds a group when its like calls. The model takes over its record, and looks at the table once. The founder stays apart wherever it has a backlog, so its deadlines stand.
The comparison is gone from the profile of one client. The host was too busy for the times to show the gain: two runs each took 5.5 and 6.4 s without groups, 7.1 and 6.2 s before the fix, and 6.6 and 6.4 s after it.

**Test:** `PathGroups.AreFoundedInMidRepairWhenASecondMemberCalls`.
