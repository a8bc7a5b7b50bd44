# A customer with no list can leak (open)

**Found by.** Reading the documents against the brief.

**How it showed.** Its other provider's routes are passed on, up to 4,000 origins, or all of them if it rewrites their
paths.

**Cause.** Without only-to-customer, a leaked route and a route of the customer's own customer are the same message.
Only a list tells them apart.

**Fix.** None is possible from the session alone. Requiring a list would refuse every released file with a plain
customer, and rejecting the large carriers' AS numbers would break private networks that use them and miss other leaks.
The ways in which a rule lifted the limit are closed (071).

**Test.** `test_a_small_leak_of_a_customer_without_a_list_is_stopped` in `tests/system/test_origin_limit.py`, expected
to fail.

**Cost.** None measured.

## The leak returned with each session

A customer that was closed at the limit dialled again, and leaked 40,000 routes each time before it was closed again. The same went for any neighbor with `max_prefixes`.

Now, after a limit has closed a neighbor, import rejects its routes until one whole table has kept within the limit (`Quarantine`). They are stored and counted meanwhile, and `explain` says why they wait.
A new limit ends that at once. So the first leak still goes out, and no later one does.

| option | why not |
| --- | --- |
| hold every customer's first table | it would slow every start and every return, for a rare fault |
| take the source for suspect | that state means a cut link to output, to the log and to `wait settled` |
| wait only for End-of-RIB | not every router sends one, and such a neighbor would never get its routes back |

That last case is why there is a timer. A table counts as whole once it has grown by no more than a 64th in 2 s, or 30 s after its first route. A plain pause would never come under churn.
A neighbor that sends its leak only after its End-of-RIB, or after such a pause, still leaks up to the limit.

`tests/system/test_quarantine.py` and `tests/unit/router/quarantine_test.cpp` test it.
