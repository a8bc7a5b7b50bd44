# A question about a route in an UPDATE was answered without being passed on

**Found by:** a model reading the code, and then with scripted neighbors.

**How it showed:** ASK_ROUTE was answered at once, so the asker could announce a dead backup. That happened on a session with `remove_private_as`, and while the asker had 1,024 open questions about numbered paths.

**Cause:** Without its private numbers the asker's path was no longer than ours, so it looked out of date. And the limit on ASK_ROUTE counted ASK too.

**Fix:** The distance is compared without those numbers, and the limit counts only ASK_ROUTE.

**Tests:** `ManyOpenQuestionsAboutPathsAreNoFlood` and `RouteQuestionsWithoutPrivateNumbers` in `tests/unit/router/route_questions_test.cpp`.
