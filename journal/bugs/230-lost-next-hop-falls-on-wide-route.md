# A dead next hop fell back on `2000::/3`

**Found by.** A model testing the set-ups that operators have, as a lead.

**How it showed.** An inner router's route went. Its prefixes followed the static way out, though they had a backup.

**Cause.** Only a route of length 0 counted as a default.

**Fix.** One of up to 3 bits does too, for a next hop that has had a longer one.

**Test.** `tests/system/kernel/test_lost_next_hop_falls_on_wide_route.py`.

**Cost.** One more lookup for each next hop when the host changes.
