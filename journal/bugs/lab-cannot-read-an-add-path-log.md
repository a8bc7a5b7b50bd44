# `generate --real` refuses Kestrel's own log of an ADD-PATH feed (bug 1025, fixed)

**Cause:** The lab knew only BGP4MP's subtype 4, and passed over RFC 8050's subtype 9. It then said that the file had no routes.

**Fix:** It reads both, and keeps routes by prefix and path identifier, so that withdrawing one path leaves the others. Each prefix ends with its shortest remaining path.

**Test:** `test_each_prefix_of_an_add_path_log_keeps_its_shortest_remaining_path`, which fails at e0211dd8.
