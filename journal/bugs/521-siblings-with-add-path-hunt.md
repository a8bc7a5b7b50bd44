# Siblings with ADD-PATH hunted a dead prefix for minutes

**Found by:** a model testing the fix of [bug 441](441-siblings-hunt-for-minutes.md).

**How it showed:** Of 200 siblings with ADD-PATH on half of their sessions, 127 still had a withdrawn prefix after 60 s. With ADD-PATH on all sessions, 250 were in time.

**Cause:** `PathSender` took a hunt for an ordinary hold, and left the dead path with its recipient meanwhile.

**Fix:** It withdraws every path of a hunted prefix that is not due. The same mesh now takes under 8 s.

**Test:** `test_siblings_with_add_path_explore_for_minutes`, which failed before.

**Cost:** That of bug 441.
