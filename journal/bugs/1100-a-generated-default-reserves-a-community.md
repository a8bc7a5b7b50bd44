# A generated default reserves a community (1100)

**Fixed** before it was released.

**How it shows:** A file for e0211dd8 that put `OUR_ASN:1:65535` on a route lost that community on every session, and an upgrade sent the route again.

**Cause:** The tag of a generated default route was removed like the three reserved ones.

**Fix:** It has a meaning only on a default route with an empty path and no customer tag, which no outsider can send. Elsewhere it is the operator's.

**Test:** `test_only_a_generated_default_gives_its_community_a_meaning`.
