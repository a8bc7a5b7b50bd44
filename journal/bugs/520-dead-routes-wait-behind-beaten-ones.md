# A slow reader's dead routes waited behind routes that were only beaten

**Found by:** a model testing the fix of [bug 440](440-churn-delays-a-lost-route.md).

**How it showed:** A rival beat 100,000 routes of one source, and kept changing its own. That source then withdrew or replaced 50 routes, and a slow reader kept them past the deadline.
With ADD-PATH or `send_backup`, and at a route server, any source's backlog had that effect.

**Cause:** There were four.

- Beaten routes shared their source's lane with those that it had replaced.
- A beaten route is not installed, so its death caused no decision, and never moved its row to a better lane.
- Once holders had different routes, or the old offer had been freed, the row forgot whose route had died.
- `PathSender` and a route server's clients had no lanes by source.

**Fix:** A held route is lost, replaced or working (`staleness.hpp`), and a slow reader is served in that order. The installer reports deaths in the rows that slow readers are owed, and `Waits` remembers the source of the last.
`PathSender` and slow clients have lanes by source too. Each kind leaves a share of the rounds to the next, so none starves.

**Test:** The four cases of `test_dead_routes_go_first.py`, and `test_withdrawal_waits_behind_replacements.py`. All failed before.

**Cost:** A bit for each row, and two bytes for a row whose holders differ. A slow client's earlier losses get only half of its rounds while later ones are pending. None of this was measured.

**Left:** A source's few dead routes still waited behind its own many, or behind those of a source that shared its lane. That is [bug 700](700-few-dead-routes-wait-behind-many.md).
