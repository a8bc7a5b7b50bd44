# New routes skipped their wait by riding with another neighbor's replacements

**Found by:** a model checking a record against the promises. e131e18 has it too.

**How it showed:** A reload swapped the prefixes that a provider may have, and changed a community of all. Beside a further customer, the provider held too many and closed the session.

**Cause:** Neighbors share a worklist of replacements, and each listed row went to all that were owed it, also as a new route.

**Fix:** In that lane, a neighbor whose new routes must wait, or whose withdrawals may yet be hidden, gets only rows that it holds. The others still share the encoding.

**Test:** `tests/system/operations/test_swap_beside_another_neighbor.py`.

**Cost:** Such a row is encoded twice.
